/* A catalog that has lost a commit gives its number to another (docs/internals/epochs.md).
 *
 * It checks that at most one of two such rivals is ever published, while one of three witnesses
 * restarts with an old disk. A publisher stands for a rival's writer and for every reader that
 * writes it back. It also checks that a query takes their parent only if neither was published when
 * it began. -DWITHOUT_X removes guard X.
 *
 * A ballot is one number here: odd for the first rival, even for the second, and 0 for their parent.
 * An endorsement is the ballot in which it was given.
 */
#define LAST_BALLOT 4
#define rival(b) (2 - (b) % 2)
#define outranks(e1, b1, e2, b2) (e1 > e2 || (e1 == e2 && b1 > b2))
#define bit(n) (1 << n)
#define has(set, n) ((set) & bit(n))
#define majority(set) (((set) & ((set) - 1)) != 0)

byte ballot[3], endorsed[3];
byte caught_up = 7;
byte disturbed[2]; /* For each publisher: the witnesses whose stamps have changed during its round. */
byte published;

inline pick(n, set) {
  if
  :: has(set, 0) -> n = 0
  :: has(set, 1) -> n = 1
  :: has(set, 2) -> n = 2
  fi
}

inline disturb(n) {
  disturbed[0] = disturbed[0] | bit(n);
  disturbed[1] = disturbed[1] | bit(n)
}

/* Merges witness n's root into the process's own, which is `b` and `e`. */
inline merge(n) {
  top = (ballot[n] > b -> ballot[n] : b);
  if
  :: outranks(endorsed[n], ballot[n], e, b) -> e = endorsed[n]; b = ballot[n]
  :: else
  fi;
#ifdef WITHOUT_RECOVERING_PROMISES
  top = (_pid == 2 -> b : top);
#endif
  b = top + (top - b) % 2;
  top = 0
}

inline new_round() { counted = 0; disturbed[_pid] = 0 }

active [2] proctype Publish() {
  byte b = _pid + 1, e, counted, n, top;
  do
  :: atomic {
       majority(counted) ->
       if
#ifndef WITHOUT_ENDORSEMENT
       :: e != b -> e = b; new_round()
#endif
       :: else ->
          assert(published == 0 || published == rival(b));
          published = rival(b);
          break
       fi
     }
  :: atomic {
       b <= LAST_BALLOT ->
       pick(n, ~counted & caught_up);
       if
#ifdef WITHOUT_PROMISES
       :: outranks(e, b, endorsed[n], ballot[n]) ->
#else
       :: outranks(e, b, endorsed[n], ballot[n]) && b >= ballot[n] ->
#endif
          ballot[n] = b; endorsed[n] = e
       :: else
       fi;
       if
       :: has(disturbed[_pid], n) -> new_round()
#ifndef WITHOUT_IDS
       :: ballot[n] != b || endorsed[n] != e -> merge(n); new_round()
#endif
       :: else -> counted = counted | bit(n)
       fi;
       n = 0
     }
  od
}

active proctype Restart() {
  byte b, e, heard, n, top;
  atomic { ballot[0] = 0; endorsed[0] = 0; caught_up = 6; disturb(0) }
  do
  :: heard == 6 -> break
  :: atomic { pick(n, 6 & ~heard); heard = heard | bit(n); merge(n); disturb(n); n = 0 }
  od;
  atomic { ballot[0] = b; endorsed[0] = e; caught_up = 7 }
}

active proctype Query() {
  byte heard, n;
  atomic { published != 0 }
  do
#ifdef WITHOUT_READ_QUORUM
  :: heard != 0 -> assert(false)
#else
  :: majority(heard) -> assert(false)
#endif
  :: atomic {
       pick(n, ~heard & caught_up);
       if
       :: endorsed[n] != 0 -> break
       :: else -> heard = heard | bit(n); n = 0
       fi
     }
  od
}
