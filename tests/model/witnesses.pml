/* Commit, publication, reads, witnesses that restart, and their replacement
 * (docs/internals/epochs.md).
 *
 * It checks that a read never gives a version older than one that was acknowledged, or read, before
 * it began. A visit to a witness stands for a request and its reply. Visits come in any order and
 * any may never come, which covers delay, loss and the death of whoever makes them.
 *
 * It is the protocol for one fault, not two: three witnesses stand for five, and with -DSPARE four
 * stand for seven. -DWITHOUT_X removes guard X. With -DREPLACE, version 2 begins to replace node 0 by
 * node 3, and version 3 completes that. With -DOLD_DISK, a witness restarts with an old or empty disk.
 * With -DMASS_RESTART, the others restart with it, and the catalog goes back. With -DTWO_EMPTY, two
 * of them have empty disks. With -DALL_OLD, every witness comes back with an old disk. Node 3 then
 * stands for the other nodes: any one that is both among those told of a version and among those
 * heard at the restart. With -DLATE_DISK, one more of those that restart can at first read only a
 * leftover.
 */
#ifdef SPARE
#define OLD 15 /* Sets of nodes, as bits. */
#define WRITE_QUORUM 3
#else
#define OLD 7
#define WRITE_QUORUM 2
#endif
#define READ_QUORUM 2
#define DISK_QUORUM 3
#define NEW 14
#define WRITER 0
#define READER 1

#ifdef REPLACE
#define LAST_VERSION 3
#ifdef WITHOUT_JOINT_QUORUM
#define incoming(v) (v >= 2 -> NEW : OLD)
#define outgoing(v) incoming(v)
#else
#define incoming(v) (v >= 2 -> NEW : OLD)
#define outgoing(v) (v >= 3 -> NEW : OLD)
#endif
#else
#define LAST_VERSION 2
#define incoming(v) OLD
#define outgoing(v) OLD
#endif

#define members(v) (incoming(v) | outgoing(v))
#define same_witnesses(a, b) (incoming(a) == incoming(b) && outgoing(a) == outgoing(b))
#define bit(n) (1 << n)
#define has(set, n) ((set) & bit(n))
#define size(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1))
#define quorum(set, v, n) (size(set & incoming(v)) >= n && size(set & outgoing(v)) >= n)
#define larger(a, b) (a > b -> a : b)

byte catalog = 1;
byte disk[4] = 1;
byte caught_up = 15;
byte unread;
#define on_disk(n) (has(unread, n) -> 1 : disk[n])
byte disturbed[2] = 15; /* The witnesses whose stamps have changed during each client's round. */
bool recovering;     /* They recover one at a time, to keep the search small. */
byte seen = 1;      /* The highest version that anyone has been given. */
/* To keep the largest search small, its writer dies in the restart, and reads begin afterwards. */
#ifdef SPARE
bool restarted;
#define WHILE_WRITING provided (!restarted)
#define WHILE_READING provided (restarted)
#else
#define WHILE_WRITING
#define WHILE_READING
#endif
#ifdef ALL_OLD
byte acknowledged = 1;
bool reading, stopped;
#endif

inline pick(n, set) {
  if
  :: has(set, 0) -> n = 0
  :: has(set, 1) -> n = 1
  :: has(set, 2) -> n = 2
  :: has(set, 3) -> n = 3
  fi
}

inline disturb(n) {
  disturbed[WRITER] = disturbed[WRITER] | bit(n);
  disturbed[READER] = disturbed[READER] | bit(n)
}

/* Starts again with the new witnesses, on hearing of them. */
inline hear(n) {
  known = larger(known, disk[n]);
  if
  :: !same_witnesses(known, root) -> root = known; counted = 0
  :: else
  fi
}

inline read() {
  atomic { root = known; counted = 0 }
  do
  :: atomic { quorum(counted, root, READ_QUORUM) -> root = 0; counted = 0; break }
  :: atomic {
#ifdef WITHOUT_CATCH_UP
       pick(n, members(root) & ~counted);
#else
       pick(n, members(root) & ~counted & caught_up);
#endif
       counted = counted | bit(n);
       hear(n);
       n = 0
     }
  od
}

inline publish(client) {
  atomic { root = known; counted = 0; disturbed[client] = 0 }
  do
  :: atomic { quorum(counted, root, WRITE_QUORUM) -> root = 0; counted = 0; disturbed[client] = 15; break }
  :: atomic {
       pick(n, members(root) & ~counted & caught_up);
       disk[n] = larger(disk[n], root);
#ifndef WITHOUT_STAMPS
       if
       :: has(disturbed[client], n) -> counted = 0; disturbed[client] = 0
       :: else -> counted = counted | bit(n)
       fi;
#else
       counted = counted | bit(n);
#endif
       n = 0
     }
  od
}

/* Stands for each writer in turn. One may die after its commit, and then publishes nothing. */
active proctype Writer() WHILE_WRITING {
  byte known = 1, root, counted, n;
  do
  :: known < LAST_VERSION ->
#ifndef WITHOUT_PUBLISHED_PARENT
     publish(WRITER);
#endif
     atomic { catalog++; known = catalog }
     if
     :: skip
     ::
#ifndef WITHOUT_PUBLISH_BEFORE_ACKNOWLEDGING
        publish(WRITER);
#endif
#ifdef ALL_OLD
#ifndef WITHOUT_ANNOUNCEMENT
        disk[3] = larger(disk[3], known);
#endif
        atomic { !stopped -> acknowledged = known; seen = larger(seen, known) }
#else
        seen = larger(seen, known)
#endif
     fi
  od
}

/* Stands for every gateway: each read may start from any root that was ever committed. */
active proctype Reader() WHILE_READING {
  byte known, root, counted, n, floor;
  do
  :: atomic {
#ifdef ALL_OLD
       reading = true;
#endif
       floor = seen; select(known : 1 .. catalog)
     }
     read();
#ifndef WITHOUT_WRITE_BACK
     publish(READER);
#endif
     atomic {
       assert(known >= floor);
       seen = larger(seen, known);
#ifdef ALL_OLD
       reading = false;
#endif
       known = 0; floor = 0
     }
  od
}

#define self (_pid - 2)
active [4] proctype Recover() {
  byte known, root, counted, answered, blank, n;
again:
  atomic {
    !has(caught_up, self) && !recovering ->
    recovering = true;
    known = larger(on_disk(self), 1); /* A catalog that has gone back gives it no more than this. */
    root = known
  }
  do
  :: quorum(counted, root, READ_QUORUM) -> break
#if defined(WITHOUT_DISK_QUORUM) /* The catalog stands in for one witness. */
  :: quorum(answered, root, DISK_QUORUM - 1) -> break
#elif defined(WITHOUT_LIMIT_ON_EMPTY)
  :: quorum(answered, root, DISK_QUORUM) -> break
#else
  :: quorum(answered, root, DISK_QUORUM) && size(blank) <= 1 -> break
#endif
  :: atomic {
#ifdef WITHOUT_UNREAD
       pick(n, members(root) & ~counted & (caught_up | ~answered));
#else
       pick(n, members(root) & ~counted & (caught_up | ~answered) & ~unread);
#endif
       if
       :: !has(answered, n) -> disturb(n)
       :: else
       fi;
       answered = answered | bit(n);
       blank = (disk[n] == 0 -> blank | bit(n) : blank & ~bit(n));
       counted = counted | (bit(n) & caught_up);
       known = larger(known, on_disk(n));
       if
       :: !same_witnesses(known, root) -> root = known; counted = 0; answered = 0; blank = 0
       :: else
       fi;
       n = 0
     }
  od;
  atomic {
#if defined(ALL_OLD) && !defined(WITHOUT_CANVASS)
    known = (quorum(counted, root, READ_QUORUM) -> known : larger(known, disk[3]));
#endif
    disk[self] = larger(on_disk(self), known);
    unread = unread & ~bit(self);
    caught_up = caught_up | bit(self);
    known = 0; root = 0; counted = 0; answered = 0; blank = 0;
    recovering = false;
    goto again
  }
}

#if defined(OLD_DISK) || defined(MASS_RESTART) || defined(TWO_EMPTY)
active proctype Faults() {
  atomic {
#if defined(TWO_EMPTY)
    disk[0] = 0; disk[1] = 0;
#else
    if
    :: disk[0] = 0
    :: disk[0] = 1
    fi;
#endif
#ifdef SPARE
    restarted = true;
#endif
#ifdef LATE_DISK
    unread = bit(1);
#endif
#ifdef OLD_DISK
    caught_up = caught_up & ~1;
    disturb(0)
#else
    caught_up = 15 & ~OLD;
    disturbed[WRITER] = 15; disturbed[READER] = 15
#endif
  }
#ifdef LATE_DISK
  unread = 0;
#endif
#ifdef WITHOUT_REFUSAL /* A gateway writes back the stale root that it has heard of. */
  disk[0] = larger(disk[0], 1)
#endif
}
#endif

/* The stop ends every read. What was read but never acknowledged may then be lost. */
#ifdef ALL_OLD
active proctype Stop() {
  atomic {
    !reading ->
    stopped = true;
    seen = acknowledged;
    catalog = 1; disk[0] = 1; disk[1] = 1; disk[2] = 1;
    caught_up = 8;
    disturb(0); disturb(1); disturb(2)
  }
}
#endif
