/* A catalog that has lost a commit gives its number to another (docs/epochs.md).
 *
 * It checks that at most one of two such rivals is ever published, while one of three witnesses
 * restarts with an old disk. Whoever publishes a rival stands for its writer and for every reader
 * that writes it back. -DWITHOUT_X removes guard X.
 */
#define PARENT 0 /* The rivals are 1 and 2. */
#define bit(n) (1 << n)
#define has(set, n) ((set) & bit(n))
#define majority(set) (((set) & ((set) - 1)) != 0)

byte disk[3] = PARENT;
byte caught_up = 7;
byte disturbed[3]; /* For each rival: the witnesses whose stamps have changed during its round. */
byte published = PARENT;

inline pick(n, set) {
  if
  :: has(set, 0) -> n = 0
  :: has(set, 1) -> n = 1
  :: has(set, 2) -> n = 2
  fi
}

inline disturb(n) {
  disturbed[1] = disturbed[1] | bit(n);
  disturbed[2] = disturbed[2] | bit(n)
}

#define own (_pid + 1)
active [2] proctype Publish() {
  byte counted, n;
  do
  :: atomic {
       majority(counted) ->
       assert(published == PARENT || published == own);
       published = own;
       break
     }
  :: atomic {
       pick(n, ~counted & caught_up);
#ifdef WITHOUT_FIRST_COME
       disk[n] = own;
#else
       disk[n] = (disk[n] == PARENT -> own : disk[n]);
#endif
       if
       :: has(disturbed[own], n) -> counted = 0; disturbed[own] = 0
#ifdef WITHOUT_IDS
       :: else -> counted = counted | bit(n)
#else
       :: else -> counted = counted | (disk[n] == own -> bit(n) : 0)
#endif
       fi;
       n = 0
     }
  od
}

active proctype Restart() {
  byte heard, roots, n;
  atomic { disk[0] = PARENT; caught_up = 6; disturb(0) }
  do
  :: heard == 6 -> break
  :: atomic { pick(n, 6 & ~heard); heard = heard | bit(n); roots = roots | bit(disk[n]); disturb(n) }
  od;
  atomic {
    if
#ifdef WITHOUT_WAITING_OUT_RIVALS
    :: has(roots, 1) -> disk[0] = 1
    :: has(roots, 2) -> disk[0] = 2
#else
    :: has(roots, 1) && (!has(roots, 2) || published == 1) -> disk[0] = 1
    :: has(roots, 2) && (!has(roots, 1) || published == 2) -> disk[0] = 2
#endif
    :: roots == bit(PARENT)
    fi;
    caught_up = 7
  }
}
