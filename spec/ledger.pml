/*
 * The ledger's safety, with joining, amnesia and cold start together: no slot is ever decided as two records, and
 * once a ballot has decided one, no higher ballot offers another.
 * docs/internals/replication.md gives the rules. -DWITHOUT_<RULE> removes one; spec/CMakeLists.txt lists the bounds that are run.
 *
 * The model allows more than the code does, so that it is smaller:
 *  - A ballot has no owner and never gives up. It may begin in any slot that has ever been open, and its requests may
 *    reach any replica at any later time, or never, or twice. That covers every loss, delay, pause and cut.
 *    So any replica may be silent for any time, and the grace may end at any moment.
 *    It also covers a crowd's relays, which pass requests on unchanged.
 *  - A record is decided the moment a quorum has accepted it, whoever counts the votes, singly or gathered by center.
 *    Any replica may then learn it: by a fetch, or from a proposal that matches the decision's digest.
 *  - Every record names every unseated boot that is running when it is first offered. A seat only permits votes.
 *  - A boot ID is a bit, "names the replica's present boot", which a restart clears wherever it is held.
 *  - An amendment restarts every replica. Here each may crash, or keep its seat.
 *
 * -DNEWCOMERS=set or -DLEAVERS=set makes slot 1 an amendment: those replicas are members only after it, or only in it.
 */

#define N (CENTERS * REPLICAS)
#define EVERYONE ((1 << N) - 1)
#define BIT(replica) (1 << (replica))
#define HAS(set, replica) (((set) >> (replica)) & 1)
#define IN_CENTER(set, center) (((set) >> ((center) * REPLICAS)) & ((1 << REPLICAS) - 1))
#define SIZE(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))
#ifndef NEWCOMERS
#define NEWCOMERS 0
#endif
#ifndef LEAVERS
#define LEAVERS 0
#endif
#define BEFORE (EVERYONE & ~NEWCOMERS)
#define AFTER (EVERYONE & ~LEAVERS)

/* Each of these counts among some `members`. */
#define SEATS_IN(center, members) SIZE(IN_CENTER(members, center))
#define MAJORITY_IN(set, center, members) (2 * SIZE(IN_CENTER((set) & (members), center)) > SEATS_IN(center, members))
#define TOUCHED(set, center, members) (IN_CENTER((set) & (members), center) != 0)
#define WHOLE(set, center, members) (TOUCHED(set, center, members) && !TOUCHED(~(set), center, members))
/* Up to three centers of up to five replicas, eight replicas in all. */
#define CENTERS_WITH(test, set, members) (test(set, 0, members) + test(set, 1, members) + test(set, 2, members))
#define CENTERS_OF(members) CENTERS_WITH(TOUCHED, EVERYONE, members)

#ifdef WITHOUT_MAJORITY_OF_CENTERS
#define QUORUM_OF(set, members) (2 * CENTERS_WITH(MAJORITY_IN, set, members) >= CENTERS_OF(members))
#else
#define QUORUM_OF(set, members) (2 * CENTERS_WITH(MAJORITY_IN, set, members) > CENTERS_OF(members))
#endif

/* Whether ballot b counts by the charter before the amendment. */
#if defined(WITHOUT_RETIRING_OLD_RUNS)
#define OLD_CHARTER(b) (ballot[b].slot == 1 || (b) == 1)
#elif defined(WITHOUT_HOLDING_BACK_EARLY_RUNS)
#define OLD_CHARTER(b) (ballot[b].slot == 1 && (b) == 1)
#else
#define OLD_CHARTER(b) (ballot[b].slot == 1)
#endif
#define BY_CHARTER(test, b) (OLD_CHARTER(b) -> test(ballot[b].voters, BEFORE) : test(ballot[b].voters, AFTER))
#define QUORUM(b) BY_CHARTER(QUORUM_OF, b)

/* Ballots, and the records that they introduce, are numbered from 1 in order of rank. 0 is none. */
#define BALLOTS (ORDINARY + COLD)
#define IDLE 0
#define PREPARING 1
#define ACCEPTING 2
typedef Ballot {
  byte phase;
  byte slot;
  byte voters;
  byte known_boots; /* Running when it began. */
  byte highest;     /* The highest ballot reported as accepted. */
  byte record;
  byte named_boots  /* By the record that this ballot introduced. */
};
Ballot ballot[BALLOTS + 1];
byte decided[SLOTS + 1];
byte decided_by[SLOTS + 1]; /* The first ballot to get a quorum. */

typedef Replica {
  byte position;
  byte synced_position;
  byte promised[SLOTS + 1];
  byte accepted[SLOTS + 1]
};
Replica replica[N];
byte seated;
byte amnesiac;
hidden byte each;

#ifdef WITHOUT_COLD_OUTRANKS
#define IS_COLD(b) ((b) > 0 && (b) <= COLD)
#else
#define IS_COLD(b) ((b) > ORDINARY)
#endif

/* ---- The assumption ---- */

#if defined(LOST_CENTER)
/* Beyond it: a whole center loses its disks, and no grace runs out. */
#define TOLERABLE(lost) (CENTERS_WITH(TOUCHED, lost, EVERYONE) <= 1)
#elif defined(WITHOUT_ASSUMPTION)
#define TOLERABLE(lost) true
#else
/* P6's own: in each center, those that have lost their disks and not caught up are a minority. */
#define MINORITIES(set, members) (CENTERS_WITH(MAJORITY_IN, set, members) == 0)
#define TOLERABLE(lost) (MINORITIES(lost, BEFORE) && MINORITIES(lost, AFTER))
#endif

/* ---- Proposers ---- */

#define it ballot[b]

#if defined(WITHOUT_EVERY_REPLICA)
/* A wait that expires. */
#define WHOLE_CENTERS(set, members) CENTERS_WITH(MAJORITY_IN, set, members)
#else
#define WHOLE_CENTERS(set, members) CENTERS_WITH(WHOLE, set, members)
#endif
#if defined(WITHOUT_HALF_OF_THE_CENTERS)
#define QUARTERS 1
#elif defined(LOST_CENTER) && !defined(WITHOUT_THREE_QUARTERS)
#define QUARTERS 3
#else
#define QUARTERS 2
#endif
/* The code also waits for an ordinary quorum, but only so that phase 2 can succeed. */
#define COLD_QUORUM_OF(set, members) (4 * WHOLE_CENTERS(set, members) >= QUARTERS * CENTERS_OF(members))

inline begin() {
  it.slot = 1;
  do
  :: it.slot < SLOTS && decided[it.slot] != 0 -> it.slot++
  :: break
  od;
  it.phase = PREPARING;
  it.known_boots = (IS_COLD(b) -> EVERYONE : 0)
}

inline offer() {
#ifdef WITHOUT_ADOPTION
  it.highest = 0;
#endif
  it.record = (it.highest != 0 -> ballot[it.highest].record : b);
  assert(decided[it.slot] == 0 || decided[it.slot] == it.record || b < decided_by[it.slot]);
  it.named_boots = (it.highest != 0 || decided[it.slot] != 0 -> 0 : EVERYONE & ~seated);
  it.phase = ACCEPTING;
  it.voters = 0;
  it.highest = 0
}

proctype Proposer(byte b) {
end:
  do
  :: atomic { it.phase == IDLE -> begin() }
  :: d_step { it.phase == PREPARING && (IS_COLD(b) -> BY_CHARTER(COLD_QUORUM_OF, b) : QUORUM(b)) -> offer() }
  od
}

#undef it

/* ---- Replicas ---- */

#define me replica[r]
#define OPEN (me.position + 1)

#ifdef WITHOUT_SEATS
#define MAY_VOTE(b) true
#else
#define MAY_VOTE(b) (IS_COLD(b) || HAS(seated, r))
#endif
#ifdef WITHOUT_PROMISES
#define HONOURS(b) true
#else
#define HONOURS(b) ((b) >= me.promised[OPEN])
#endif
#define ANSWERS(b, in_phase) (ballot[b].phase == in_phase && ballot[b].slot == OPEN && MAY_VOTE(b) && HONOURS(b))

#define KNOWN(b) (!IS_COLD(b) || HAS(ballot[b].known_boots, r))
#ifdef WITHOUT_KNOWN_BOOTS_IN_PHASE_1
#define PROMISE_COUNTS(b) true
#else
#define PROMISE_COUNTS(b) KNOWN(b)
#endif
#ifdef WITHOUT_KNOWN_BOOTS_IN_PHASE_2
#define ACCEPT_COUNTS(b) true
#else
#define ACCEPT_COUNTS(b) KNOWN(b)
#endif

inline forget_votes(first, last) {
  for (each : first .. last) {
    me.promised[each] = 0;
    me.accepted[each] = 0
  }
}

inline sync() {
  me.synced_position = me.position;
  forget_votes(1, me.position);
  if
  :: HAS(seated, r) -> amnesiac = amnesiac & ~BIT(r)
  :: else
  fi
}

inline promise(b) {
  me.promised[OPEN] = b;
  ballot[b].voters = ballot[b].voters | BIT(r);
  if
  :: me.accepted[OPEN] > ballot[b].highest -> ballot[b].highest = me.accepted[OPEN]
  :: else
  fi;
  if
  :: IS_COLD(b) -> sync()
  :: else
  fi
}

/* Merges states that differ only in what can no longer matter. */
inline forget_settled(b) {
  ballot[b].voters = EVERYONE;
  ballot[b].known_boots = 0;
  for (each : 1 .. BALLOTS) {
    ballot[each].named_boots = (ballot[each].slot == OPEN && each != decided[OPEN] -> 0 : ballot[each].named_boots)
  }
}

inline accept(b) {
  me.promised[OPEN] = b;
  me.accepted[OPEN] = b;
  sync();
  ballot[b].voters = ballot[b].voters | (ACCEPT_COUNTS(b) -> BIT(r) : 0);
  if
  :: QUORUM(b) ->
    assert(decided[OPEN] == 0 || decided[OPEN] == ballot[b].record);
    decided_by[OPEN] = (decided[OPEN] == 0 -> b : decided_by[OPEN]);
    decided[OPEN] = ballot[b].record;
    forget_settled(b)
  :: else
  fi
}

/* The record of a proposal that it has accepted, on word that the slot is decided. */
#define PROPOSED ballot[me.accepted[OPEN]].record
#ifdef WITHOUT_DIGEST_IN_DECISION
#define MATCHES true
#else
#define MATCHES (PROPOSED == decided[OPEN])
#endif

inline learn() {
  assert((me.accepted[OPEN] != 0 && MATCHES -> PROPOSED : decided[OPEN]) == decided[OPEN]);
  me.position++;
  seated = seated | (ballot[decided[me.position]].named_boots & BIT(r))
}

inline boot() {
  me.position = me.synced_position;
  forget_votes(OPEN + 1, SLOTS);
#ifndef WITHOUT_NEW_BOOT_ID
  seated = seated & ~BIT(r);
  for (each : 1 .. BALLOTS) {
    ballot[each].named_boots = ballot[each].named_boots & ~BIT(r);
    ballot[each].known_boots = ballot[each].known_boots & ~BIT(r)
  }
#endif
}

/* An ordinary promise is not synced, so it is taken to be lost. */
inline crash() {
  boot();
  if
  :: OPEN <= SLOTS ->
#ifdef WITHOUT_SYNCED_ACCEPT
    me.accepted[OPEN] = 0;
#endif
#ifdef WITHOUT_SYNCED_COLD_PROMISE
    me.promised[OPEN] = me.accepted[OPEN]
#else
    me.promised[OPEN] = (IS_COLD(me.promised[OPEN]) -> me.promised[OPEN] : me.accepted[OPEN])
#endif
  :: else
  fi
}

#define ONCE_ACCEPTED(b) (ballot[b].phase == ACCEPTING && ballot[b].slot == OPEN && (IS_COLD(b) || HAS(ballot[b].voters, r)))
#define RESTORE(b) :: ONCE_ACCEPTED(b) -> me.promised[OPEN] = b; me.accepted[OPEN] = b
#define VOTE(b) \
  :: d_step { ANSWERS(b, PREPARING) && PROMISE_COUNTS(b) -> promise(b) } \
  :: d_step { ANSWERS(b, ACCEPTING) -> accept(b) }
#if BALLOTS == 2
#define FOR_EACH_BALLOT(option) option(1) option(2)
#elif BALLOTS == 3
#define FOR_EACH_BALLOT(option) option(1) option(2) option(3)
#else
#define FOR_EACH_BALLOT(option) option(1) option(2) option(3) option(4)
#endif

/* An empty disk, or one from any earlier position with any earlier vote there. */
inline lose_disk() {
  amnesiac = amnesiac | BIT(r);
  forget_votes(1, SLOTS);
  do
  :: me.synced_position > 0 -> me.synced_position--
  :: break
  od;
  boot();
#ifndef DISK_LOSS_ONLY
  if
  :: skip
  FOR_EACH_BALLOT(RESTORE)
  fi
#endif
}

proctype Machine(byte r) {
end:
  do
  FOR_EACH_BALLOT(VOTE)
#ifdef DISK_LOSS_ONLY
  /* For more ballots: no plain crash, which mostly takes votes away, and no old vote on an old disk. */
  :: d_step { OPEN <= SLOTS && decided[OPEN] != 0 -> learn(); sync() }
#else
  :: d_step { OPEN <= SLOTS && decided[OPEN] != 0 -> learn() }
  :: d_step { me.synced_position < me.position -> sync() }
  :: d_step { crash() }
#endif
  :: atomic { TOLERABLE(amnesiac | BIT(r)) -> lose_disk() }
  od
}

init {
  byte next;
  atomic {
    seated = BEFORE; /* A first start is this state after everyone has crashed. */
    for (next : 1 .. BALLOTS) { run Proposer(next) }
    for (next : 0 .. N - 1) { run Machine(next) }
  }
}
