/* What a node may say of its disks, and when a cluster may be founded (docs/internals/epochs.md).
 *
 * Node 0 keeps each root on those of its two disks that are in use. At any time a disk may go away,
 * come back or be emptied. It checks that an answer which counts gives the last root that the node
 * acknowledged, or none, and that a cluster which has had a root is never founded again. Node 1 is a
 * new machine, which knows nothing, and node 0 may be silent.
 *
 * -DWITHOUT_X removes guard X.
 */
#define bit(n) (1 << n)
#define has(set, n) ((set) & bit(n))
#define larger(a, b) (a > b -> a : b)
#define seen(n) (has(in_use, n) -> disk[n] : 0)

byte disk[2];
byte in_use = 3;
byte roster; /* The disks that have missed no root. 0 if there is no such file. */
byte acknowledged;

inline change(n) {
  if
  :: in_use = in_use ^ bit(n)
  :: disk[n] = 0
  fi
}

active proctype Faults() {
  do
  :: atomic { change(0) }
  :: atomic { change(1) }
  od
}

active proctype Witness() {
  do
  :: atomic {
       acknowledged < 3 && in_use != 0 ->
       acknowledged++;
       disk[0] = (has(in_use, 0) -> acknowledged : disk[0]);
       disk[1] = (has(in_use, 1) -> acknowledged : disk[1]);
#ifdef WITHOUT_ROSTER
       roster = 3
#else
       roster = in_use
#endif
     }
  od
}

active proctype Restart() {
  byte root;
  bool whole, past;
  atomic {
    root = larger(seen(0), seen(1));
    past = root > 0;
#ifndef WITHOUT_TRACE
    past = past || roster != 0;
#endif
    whole = (has(roster, 0) && seen(0) > 0) || (has(roster, 1) && seen(1) > 0);
    if
    :: !whole && in_use == 3 -> whole = true; root = (roster != 0 -> 0 : root)
    :: else
    fi;
#ifdef WITHOUT_UNREAD
    whole = true;
#endif
    assert(!whole || root == acknowledged || root == 0);
    /* An empty answer is one of the allowed faults, which a disk that is merely away is not. */
    assert(!whole || root > 0 || acknowledged == 0 || larger(disk[0], disk[1]) < acknowledged);

    /* The catalog has no root, and node 1 has answered. */
    if
    :: whole && !past -> assert(acknowledged == 0)
#ifdef WITHOUT_EVERY_NODE
    :: assert(acknowledged == 0)
#endif
    :: skip
    fi
  }
}
