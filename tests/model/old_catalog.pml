/* A catalog that goes back under a writer that may pause anywhere (docs/internals/epochs.md).
 *
 * It checks that a published version has its file, and that no two changes have one id. The catalog
 * is copied at any moment, and restarts from that copy at any later one, in the copy's next term.
 * The witnesses are one variable, which witnesses.pml and lineage.pml justify.
 *
 * -DWITHOUT_X removes guard X.
 */
#define LAST_VERSION 5
#define NONE 255
#define smaller(a, b) (a < b -> a : b)

/* A root is its version, whether it names the file, and the base of ids. */
#define ROOT(version, file, base) ((version) << 4 | (file) << 3 | (base))
#define version_of(root) ((root) >> 4)
#define file_of(root) ((root) >> 3 & 1)
#define base_of(root) ((root) & 7)
#define id_at(root, at) (base_of(root) * 32 + (at))

byte revision = 1, term = 1;
byte root = ROOT(1, 0, 1), root_revision = 1, root_term = 1;
byte staged = NONE; /* The open change's id. */
bool proposed;

byte published = ROOT(1, 0, 1);
bool stored;
byte tag, writes;

/* For after `root` is set. */
inline put_root(new_term) {
  revision++; root_revision = revision; root_term = new_term; proposed = false
}

/* Afterwards, the catalog's root is the published one. */
inline reconcile() {
  if
  :: version_of(root) > version_of(published) -> published = root
  :: version_of(root) <= version_of(published) && root != published ->
     root = published; put_root(0); staged = NONE
  :: else
  fi
}

#ifdef WITHOUT_LEAP
#define child(parent, parent_term, now, file) ROOT(version_of(parent) + 1, file, base_of(parent))
#else
#define child(parent, parent_term, now, file) \
  ROOT(version_of(parent) + 1, file, (parent_term == now -> base_of(parent) : version_of(parent) + 1))
#endif

active proctype Writer() {
  byte attempts, id, last_id, parent, parent_revision, parent_term, first, now;
again:
  atomic {
    attempts < 2 -> attempts++;
    reconcile();
#ifndef WITHOUT_FRESH_BASE
    root_term == term;
#endif
    parent = root; first = term
  }
  atomic {
    revision++; id = id_at(parent, revision); staged = id;
    if
    :: first != term -> goto end_change
    :: else -> assert(id != last_id); last_id = id
    fi
  }
  atomic { stored = true; tag = id; writes++ }
  atomic {
    reconcile();
    if
    :: staged != id || file_of(root) -> goto end_change
    :: else -> parent = root; parent_revision = root_revision; parent_term = root_term; now = term
    fi
  }
  atomic {
    if
#ifdef WITHOUT_RETAGGING
    :: stored
#else
    :: stored -> writes = (now == first -> writes : writes + 1)
#endif
    :: else -> goto end_change
    fi
  }
#ifndef WITHOUT_NOTICE
  atomic {
    if
    :: staged == id && root_revision == parent_revision -> revision++; proposed = true
    :: else -> goto end_change
    fi;
#ifndef WITHOUT_TERM_CHECK
    if
    :: now != term -> goto end_change
    :: else
    fi
#endif
  }
#endif
  atomic {
    if
    :: staged == id && root_revision == parent_revision ->
       root = child(parent, parent_term, now, 1); put_root(now)
    :: else
    fi
  }
end_change:
  atomic { staged = NONE; id = 0; parent = 0; parent_revision = 0; parent_term = 0; first = 0; now = 0 }
  goto again
}

active proctype Controller() {
  do
  :: staged != NONE -> staged = NONE
  :: atomic { revision < 3 -> revision++ } /* Some other key is written. */
  :: atomic { reconcile() }
  :: atomic {
       root == published && (root_term != term || proposed) && version_of(root) < LAST_VERSION ->
       root = child(published, root_term, term, file_of(published)); put_root(term)
     }
  od
}

active proctype Cleaner() {
  byte as_of, horizon;
  bool keep;
  as_of = writes;
  atomic {
    root == published && root_term == term && !proposed ->
    keep = file_of(root);
    horizon = smaller(staged, id_at(root, revision + 1))
  }
  atomic {
    stored = stored && (keep || tag >= horizon || writes != as_of);
    as_of = 0; horizon = 0; keep = false
  }
}

active proctype OldDisks() {
  byte old_revision, old_term, old_root, old_root_revision, old_root_term, old_staged;
  bool old_proposed;
  atomic {
    old_revision = revision; old_term = term; old_root = root; old_root_revision = root_revision;
    old_root_term = root_term; old_staged = staged; old_proposed = proposed
  }
  atomic {
    revision = old_revision; term = old_term + 1; root = old_root; root_revision = old_root_revision;
    root_term = old_root_term; staged = old_staged; proposed = old_proposed
  }
}

active proctype Promise() { assert(!file_of(published) || stored) }
