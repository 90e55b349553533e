/* A recovery beside a writer of the history that it leaves (docs/internals/epochs.md).
 *
 * The plan hears any of three old witnesses, and the catalog stops nobody. The command may die at
 * any step. It checks that a version which is acknowledged, and which the plan didn't hear of, stays
 * with its files on the witnesses that accepted it, and that only the command publishes its root.
 * -DWITHOUT_X removes guard X.
 */
#define bit(n) (1 << n)
#define has(set, n) ((set) & bit(n))
#define majority(set) (((set) & ((set) - 1)) != 0)

/* Sets of nodes. The first three are about the writer's version. */
byte accepted, announced, files;
byte pending, recovered;
bool acknowledged, heard, planned, decided;

inline pick(n, set) {
  if
  :: has(set, 0) -> n = 0
  :: has(set, 1) -> n = 1
  :: has(set, 2) -> n = 2
  fi
}

#ifdef WITHOUT_ACCEPTED_HEAD
#define superseded(n) (heard || !has(announced, n))
#else
#define superseded(n) (heard || !has(accepted, n))
#endif

inline leave(n, set) { set = set | bit(n); accepted = accepted & ~bit(n) }

active proctype Write() {
  byte n, counted;
  do
  :: atomic { majority(counted) -> acknowledged = true; break }
  :: atomic {
       pick(n, ~(counted | pending | recovered));
       counted = counted | bit(n); accepted = accepted | bit(n); files = files | bit(n); n = 0
     }
  od;
  do
  :: atomic { pick(n, accepted & ~announced); announced = announced | bit(n); n = 0 }
  od
}

active proctype Recover() {
  byte n, asked;
  do
  :: atomic { pick(n, ~asked); asked = asked | bit(n); heard = heard || has(accepted, n); n = 0 }
  :: asked != 0 -> break
  od;
  planned = true;
  do
  :: atomic {
       pick(n, asked & ~pending);
       if
#ifndef WITHOUT_ORDER_CHECK
       :: !superseded(n) -> break
#endif
       :: else -> leave(n, pending); n = 0
       fi
     }
  :: atomic { pending == asked -> decided = true; pick(n, pending); leave(n, recovered); break }
  od
}

/* Readers, announcements and catching up, which all carry a root from one node to another. */
active proctype Spread() {
  byte n;
  do
  :: atomic {
#ifdef WITHOUT_PENDING
       (recovered | pending) != 0 ->
#else
       recovered != 0 ->
#endif
       pick(n, ~recovered);
       if
#ifndef WITHOUT_SUPERSEDED
       :: !superseded(n)
#endif
       :: else -> leave(n, recovered)
       fi;
       n = 0
     }
  od
}

active proctype Clean() {
  byte n;
  do
  :: atomic {
       recovered != 0 ->
#ifdef WITHOUT_INCARNATION_CHECK
       pick(n, files);
#else
       pick(n, files & recovered);
#endif
       files = files & ~bit(n); n = 0
     }
  od
}

active proctype Check() {
  if
  :: atomic { planned && acknowledged && !heard -> assert(majority(accepted & files)) }
  :: atomic { recovered != 0 -> assert(decided) }
  fi
}
