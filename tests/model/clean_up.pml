/* Changes, commits, pins and clean-up (docs/internals/epochs.md), on one node.
 *
 * It checks that a version which can still be read has all its files, and that a batch is there
 * exactly once from when it is acknowledged. A loader, which is run again if it fails, races a
 * compaction. Either may pause until its change expires, and an order to clean may come very late.
 *
 * -DWITHOUT_X removes guard X.
 */
#define OLD 0    /* Files: the table's first run, */
#define MERGED 1 /* what compaction makes of it, */
#define BATCH 2  /* and the batch's run, which has the same name at each attempt. */
#define LOADER 0
#define COMPACTOR 1
#define NEVER 255
#define bit(n) (1 << n)
#define smaller(a, b) (a < b -> a : b)

byte revision = 1;
byte staged[2] = NEVER;  /* Each writer's change id, while its staging record exists. */
byte version;
byte files[4] = bit(OLD); /* Of each version. */
byte copies[4];           /* How often the batch is in each version. */
byte published;
byte pinned = NEVER;
bool acknowledged;

byte stored = bit(OLD);
byte tag[3];

inline write(file) {
  atomic {
#ifdef WITHOUT_RETAGGING
    tag[file] = (stored & bit(file) -> tag[file] : id);
#else
    tag[file] = (tag[file] > id -> tag[file] : id);
#endif
    stored = stored | bit(file)
  }
}

inline commit(writer, added, removed, batches) {
  atomic {
    committed = true;
#ifndef WITHOUT_STAGING_CHECK
    committed = committed && staged[writer] == id;
#endif
#ifndef WITHOUT_PARENT_CHECK
    committed = committed && version == parent;
#endif
    if
    :: committed ->
       revision++; version++;
       files[version] = (files[parent] | added) & ~removed;
       copies[version] = copies[parent] + batches
    :: else
    fi
  }
}

inline publish(v) { published = (published > v -> published : v) }

active proctype Loader() {
  byte id, parent, attempts;
  bool committed;
  do
  :: attempts < 2 ->
     atomic { attempts++; revision++; id = revision; staged[LOADER] = id }
     write(BATCH);
     parent = version;
     if
#ifndef WITHOUT_BATCH_NAME_CHECK
     :: copies[parent] > 0 -> committed = true
#endif
     :: else -> commit(LOADER, bit(BATCH), 0, 1)
     fi;
     if
     :: committed -> atomic { publish(version); acknowledged = true }
     :: skip /* It dies, or the catalog's answer is lost. */
     fi;
     atomic { staged[LOADER] = NEVER; id = 0; parent = 0; committed = false }
  od
}

active proctype Compactor() {
  byte id, parent;
  bool committed;
  atomic { revision++; id = revision; staged[COMPACTOR] = id }
  write(MERGED);
  parent = version;
  commit(COMPACTOR, bit(MERGED), bit(OLD), 0);
  atomic { staged[COMPACTOR] = NEVER; id = 0; parent = 0; committed = false }
}

active proctype Expiry() {
  do
  :: staged[LOADER] != NEVER -> staged[LOADER] = NEVER
  :: staged[COMPACTOR] != NEVER -> staged[COMPACTOR] = NEVER
  od
}

/* The cleaner's wait before it reads the pins is modelled by pinning in the same step. */
active proctype Gateway() {
  do
  :: pinned = published; pinned = NEVER
  od
}

inline sweep(file) {
  if
  :: !(keep & bit(file)) && tag[file] < horizon -> stored = stored & ~bit(file)
  :: else
  fi
}

/* It needn't be the elected controller, so nothing fences it. */
active proctype Cleaner() {
  byte latest, horizon, keep;
  atomic {
    latest = version;
#ifdef WITHOUT_HORIZON
    horizon = revision + 1
#else
    horizon = smaller(staged[LOADER], staged[COMPACTOR]);
    horizon = smaller(horizon, revision + 1)
#endif
  }
#ifndef WITHOUT_PUBLISH_BEFORE_CLEANING
  publish(latest);
#endif
#ifdef WITHOUT_PINS
  keep = files[latest];
#else
  keep = files[latest] | (pinned < latest -> files[pinned] : 0);
#endif
  atomic { sweep(OLD); sweep(MERGED); sweep(BATCH); latest = 0; horizon = 0; keep = 0 }
}

#define whole(v) ((files[v] & stored) == files[v])

active proctype Promises() {
  atomic {
    assert(whole(version) && whole(published));
    assert(pinned == NEVER || whole(pinned));
    assert(copies[version] <= 1 && (!acknowledged || copies[version] == 1))
  }
}
