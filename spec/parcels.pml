/*
 * Two shelves that give each other two objects, by ordinary and express parcel,
 * while their leaders fail and shelf 1 retires. It may empty itself into shelf 0,
 * or into a successor whose identity is certain. An object that has just come in an ordinary
 * parcel may be relayed: passed on by express before its take has committed.
 *
 * Checked: each object is on exactly one shelf or in exactly one untaken parcel;
 * no read, write or operation uses a state of it that is out of date; and once
 * nothing can move, no work is left behind. With CUT, each shelf logs a backup's marker
 * at any time, and the newest copy at the markers must have exactly the writes before them.
 *
 * Raft is taken as given. A shelf has a committed state, and a newest one that
 * includes its leader's proposals. A failover loses the proposals; those that
 * survive one are those that committed just before it. A parcel stays in flight
 * for ever, so whatever a deposed leader may send is covered by what it sent
 * before it fell. The other messages report committed facts that never change
 * again ("taken up to n", "sealed", "retired"), so the model lets a shelf read
 * any such fact, old or new, at any time.
 */

#ifndef GIVES
#define GIVES 2     /* 3 at most */
#endif
#ifndef FAILOVERS
#define FAILOVERS 2
#endif
#ifndef USES
#define USES 0      /* operations on objects */
#endif
#ifndef PARTINGS
#define PARTINGS 0  /* times that a partner is removed or added again */
#endif
#ifndef RETIRE
#define RETIRE 0
#endif

#ifndef DOORS
#define DOORS 0     /* a partner's last leader may testify in place of a fence */
#endif

#ifndef CUT
#define CUT 0
#endif

#define KEYS 2
#define DEPTH 2 /* proposals under way on one shelf */
#define NUMBERS (GIVES + 1)

#define ORDINARY 0
#define EXPRESS  1

mtype = { Give, Take, Forget, Retrieve, Write, Read, Partner, Door, Fence, GiveCommitted, Seal, HandOver, AdoptGive, Mark };

/* A version is one byte, with the object's count of moves above its count of writes. */
#define WRITES(version) ((version) % 16)
#define MOVES(version) ((version) / 16)
#define MOVED(version) ((version) + 16)

typedef Change {
	mtype kind;
	byte key, lane, number, version;
	bool marks; /* the marker comes just before it */
}

/* Where a key is stored, it is stored plus one, and 0 is none. */
typedef View {
	byte has[KEYS], version[KEYS];

	/* As a giver. */
	byte given[2];
	byte outbox[2 * NUMBERS], boxed[2 * NUMBERS]; /* keys and versions, by lane and number */
	bool partner = true;
	byte door; /* the partner's term in which it may take what is not committed */
	byte passed[KEYS]; /* a bit for each count of moves with which it is still to come, but has gone on */

	/* As a taker. */
	byte taken[2];
	byte unconfirmed[NUMBERS]; /* the keys of express parcels whose gives may yet be lost */
	byte unconfirmedMoves[NUMBERS];
	byte fence, fencedAt;
	bool sealed;

	bool marked;
	byte late[2]; /* by lane, a bit for each number that was taken after the marker */
}

typedef Shelf {
	Change log[DEPTH];
	byte pending;
	byte term;
	byte asked;   /* the latest term that it has asked its partner to fence */
	bool fencing; /* it serves nothing yet */
	/* With DOORS, what it had taken by express when its last term ended. */
	byte saidTaken, saidKeys[NUMBERS], saidMoves[NUMBERS];
	/* Known only to the model: the keys of all express parcels taken from it. */
	byte lost[NUMBERS];
}

typedef Parcel {
	bool flying, committed, marked;
	byte giver, lane, number, term, key, version, door;
}

View state[4];
Shelf shelf[2];
Parcel parcel[GIVES];
byte latest[KEYS]; /* the versions that clients have been told */
byte inherited[KEYS];
byte backup[KEYS]; /* the newest version at any marker so far, plus one */
byte before[KEYS]; /* the writes that were before their shelves' markers */
byte gives, failovers, uses, partings;

/* The atlas: shelf 1 is gone, and leaves only the numbers that it took. */
bool retired;

hidden byte i, j, k, homes;

#define self (_pid - 1)
#define peer (1 - self)
#define me shelf[self]
#define committed(s) state[s]
#define newest(s) state[2 + s]
#define AT(lane, number) ((lane) * NUMBERS + (number))
#define GONE(s) (s == 1 && retired)
#define MAY_PROPOSE (!GONE(self) && me.pending < DEPTH)
#define SERVING (MAY_PROPOSE && !me.fencing)

#define ANY_PENDING(s, test, k) (shelf[s].pending > 0 && test(shelf[s].log[0], k) || shelf[s].pending > 1 && test(shelf[s].log[1], k))
#define SENDS_AWAY(c, k) ((c.kind == Give || c.kind == AdoptGive) && c.lane == EXPRESS && c.key == k)
#define PASSED(s, key, version) ((s.passed[key] >> MOVES(version)) & 1)

/* The take of an ordinary parcel is not history: that is the relay. */
#define CHANGES(c) (c.kind == Take && c.lane == EXPRESS || c.kind == Write)
#ifdef BREAK_CLEAN_OF_READS /* only changes are history */
#define TOUCHES(c, k) (c.kind == Retrieve || CHANGES(c) && c.key == k)
#else
#define TOUCHES(c, k) (c.kind == Retrieve || (CHANGES(c) || c.kind == Read) && c.key == k)
#endif

#ifdef BREAK_CLEAN /* an object with uncommitted history may go express */
#define CLEAN(k) true
#else
#define CLEAN(k) (!ANY_PENDING(self, TOUCHES, k))
#endif

#define IS_PARTNER_CHANGE(c, k) (c.kind == Partner || c.kind == Door)
#if defined(BREAK_PARTNER_ADDED) /* a proposed partner will do */
#define PARTNERS newest(self).partner
#elif defined(BREAK_PARTNER_REMOVED) /* a partner will do until its removal commits */
#define PARTNERS committed(self).partner
#else
#define PARTNERS (committed(self).partner && !ANY_PENDING(self, IS_PARTNER_CHANGE, 0))
#endif

#ifdef BREAK_HIDE /* reads go on until an express give commits */
#define READABLE(s, k) committed(s).has[k]
#else
#define READABLE(s, k) (committed(s).has[k] && !ANY_PENDING(s, SENDS_AWAY, k))
#endif

/* ---- What must hold ---- */

inline check() {
	for (k : 0 .. KEYS - 1) {
		homes = inherited[k];
		for (i : 0 .. 1) {
			homes = homes + committed(i).has[k];
			for (j : 1 .. GIVES) {
				homes = homes + (committed(i).outbox[AT(ORDINARY, j)] == k + 1 && j > committed(1 - i).taken[ORDINARY] &&
					!PASSED(committed(1 - i), k, committed(i).boxed[AT(ORDINARY, j)]));
				homes = homes + (committed(i).outbox[AT(EXPRESS, j)] == k + 1 && j > committed(1 - i).taken[EXPRESS]);
				if /* An express parcel that was taken has left, though its giver may not know yet. */
				:: shelf[i].lost[j] == k + 1 && j > committed(i).given[EXPRESS] ->
					assert(shelf[i].fencing || !READABLE(i, k));
					homes--
				:: else
				fi
			}
			assert(shelf[i].fencing || !READABLE(i, k) || WRITES(committed(i).version[k]) == latest[k])
		}
		assert(homes == 1);
		/* A shelf that retires before the last marker spoils the cut. */
		assert(!committed(0).marked || !committed(1).marked || retired || backup[k] && WRITES((backup[k] - 1)) == before[k])
	}
	skip
}

inline checkAtRest() {
	for (i : 0 .. 1) {
		assert(!shelf[i].fencing);
		assert(GONE(i) || !committed(i).sealed);
		assert(!committed(i).passed[0] && !committed(i).passed[1]);
		for (j : 0 .. 2 * NUMBERS - 1) {
			assert(committed(i).outbox[j] == 0)
		}
	}
#ifdef REACH_RETIREMENT /* meant to fail: everything allowed has happened, with an express parcel taken */
	assert(!(retired && gives == GIVES && failovers == FAILOVERS && committed(1).taken[EXPRESS] > 0));
#endif
	skip
}

/* ---- The shelf's state machine ---- */

inline add(s, key_, version_) {
	s.has[key_]++;
	s.version[key_] = version_
}

#ifdef BREAK_PASSED_MOVES /* whatever next comes under a key that has passed on is left out */
#define LEFT_OUT(s, c) s.passed[c.key]
#else
#define LEFT_OUT(s, c) (s.passed[c.key] & (1 << MOVES(c.version)))
#endif

inline apply(s, c) {
	if
	:: c.kind == Give ->
		assert(s.has[c.key]);
		s.has[c.key]--;
		s.given[c.lane]++;
		s.outbox[AT(c.lane, s.given[c.lane])] = c.key + 1;
		s.boxed[AT(c.lane, s.given[c.lane])] = MOVED(s.version[c.key]);
		s.version[c.key] = 0
	:: c.kind == AdoptGive -> /* c.number is the count of moves in the parcel that the partner took */
		s.given[EXPRESS]++;
		for (i : 1 .. GIVES) {
			s.outbox[AT(EXPRESS, i)] = 0; s.boxed[AT(EXPRESS, i)] = 0
		}
		if
		:: s.has[c.key] && MOVES(s.version[c.key]) == c.number - 1 -> s.has[c.key]--; s.version[c.key] = 0
#ifndef BREAK_PASSED /* a new leader does not remember what was relayed */
		:: else -> s.passed[c.key] = s.passed[c.key] | (1 << (c.number - 1))
#else
		:: else
#endif
		fi
	:: c.kind == Take ->
		if
		:: LEFT_OUT(s, c) -> s.passed[c.key] = s.passed[c.key] - LEFT_OUT(s, c)
		:: else -> assert(!s.has[c.key]); add(s, c.key, c.version)
		fi;
		s.taken[c.lane] = c.number;
		s.late[c.lane] = s.late[c.lane] | (s.marked << c.number);
		if
		:: c.lane == EXPRESS -> s.unconfirmed[c.number] = c.key + 1; s.unconfirmedMoves[c.number] = MOVES(c.version)
		:: else
		fi
	:: c.kind == Forget || c.kind == Retrieve ->
		for (i : 1 .. GIVES) {
			j = AT(c.lane, i);
			if
			:: c.kind == Retrieve && i > c.number && s.outbox[j] -> add(s, s.outbox[j] - 1, MOVED(s.boxed[j]))
			:: else
			fi;
			if
			:: c.kind == Retrieve || i <= c.number -> s.outbox[j] = 0; s.boxed[j] = 0
			:: else
			fi
		}
	:: c.kind == Write -> s.version[c.key] = c.version + 1
	:: c.kind == Read || c.kind == Mark
	:: c.kind == Partner -> s.partner = !s.partner
	:: c.kind == Door -> s.door = c.number
	:: c.kind == Fence ->
		s.fence = c.number;
#ifdef BREAK_ANSWER_TERM
		s.fencedAt = s.taken[EXPRESS]
#endif
	:: c.kind == GiveCommitted -> s.unconfirmed[c.number] = 0; s.unconfirmedMoves[c.number] = 0
	:: c.kind == HandOver -> s.has[c.key]--; s.version[c.key] = 0
	:: c.kind == Seal -> s.sealed = true
	fi;
	skip
}

inline set(c, kind_, key_, lane_, number_, version_) {
	c.kind = kind_; c.key = key_; c.lane = lane_; c.number = number_; c.version = version_
}

inline propose(kind__, key__, lane__, number__, version__) {
	set(me.log[me.pending], kind__, key__, lane__, number__, version__);
	apply(newest(self), me.log[me.pending]);
	me.pending++
}

/* Logs the marker, if it is called for, ahead of the change that is about to be proposed. */
inline markIf(called) {
	me.log[me.pending].marks = (called) && !newest(self).marked;
	newest(self).marked = newest(self).marked || (called)
}

#define TAKEN_LATE(lane, n) ((committed(peer).late[lane] >> (n)) & 1)

inline backUp(key_, version_) {
	backup[key_] = (version_ + 1 > backup[key_] -> version_ + 1 : backup[key_])
}

inline capture(s) {
	for (k : 0 .. KEYS - 1) {
		if
		:: s.has[k] -> backUp(k, s.version[k])
		:: else
		fi;
		for (j : 0 .. 2 * NUMBERS - 1) {
			if
#ifndef BREAK_CUT_OUTBOX /* a backup has only what is on the shelves */
			:: s.outbox[j] == k + 1 -> backUp(k, s.boxed[j])
#endif
			:: else
			fi
		}
	}
	s.marked = true
}

inline land(p) {
	p.flying = false; p.committed = false; p.marked = false;
	p.giver = 0; p.lane = 0; p.number = 0; p.term = 0; p.key = 0; p.version = 0; p.door = 0
}

#define first me.log[0]

inline commit() {
	d_step {
		me.pending > 0;
		if
		:: first.marks -> capture(committed(self))
		:: else
		fi;
		if
		:: CUT && first.kind == Write && !committed(self).marked ->
			assert(WRITES(first.version) == before[first.key]);
			before[first.key]++
		:: CUT && first.kind == HandOver && !committed(self).marked -> /* the successor's part has it */
			backUp(first.key, committed(self).version[first.key])
		:: else
		fi;
		apply(committed(self), first);
		if
		:: first.kind == Write || first.kind == Read ->
			assert(WRITES(first.version) == latest[first.key]);
			latest[first.key] = WRITES(committed(self).version[first.key])
		:: first.kind == HandOver -> inherited[first.key]++
		:: first.kind == Take && first.lane == EXPRESS -> shelf[peer].lost[first.number] = first.key + 1
		:: else
		fi;
		for (i : 0 .. GIVES - 1) {
			if
			:: first.kind == Give && parcel[i].giver == self && parcel[i].term == me.term &&
				parcel[i].lane == first.lane && parcel[i].number == committed(self).given[first.lane] ->
				parcel[i].committed = true;
				parcel[i].flying = true
#ifndef BREAK_ONCE /* Dropping what can never be taken again only makes fewer states differ. */
			:: first.kind == Take && parcel[i].giver == peer && parcel[i].lane == first.lane && parcel[i].number == first.number ->
				land(parcel[i])
#endif
			:: else
			fi
		}
		set(me.log[0], me.log[1].kind, me.log[1].key, me.log[1].lane, me.log[1].number, me.log[1].version);
		set(me.log[1], 0, 0, 0, 0, 0);
		first.marks = me.log[1].marks; me.log[1].marks = false;
		me.pending--;
		check()
	}
}

inline dropProposals() {
	set(me.log[0], 0, 0, 0, 0, 0);
	set(me.log[1], 0, 0, 0, 0, 0);
	first.marks = false; me.log[1].marks = false;
	me.pending = 0;
	c_code { now.state[1 + PRun->_pid] = now.state[PRun->_pid - 1]; }
}

/* ---- Giving and taking ---- */

inline give(key_, lane_) {
	d_step {
		SERVING && newest(self).has[key_] && gives < GIVES && (lane_ == ORDINARY || PARTNERS && CLEAN(key_));
		parcel[gives].giver = self;
		parcel[gives].lane = lane_;
		parcel[gives].number = newest(self).given[lane_] + 1;
		parcel[gives].term = me.term;
		parcel[gives].key = key_;
		parcel[gives].door = committed(self).door;
#ifndef BREAK_CUT_PARCEL /* a parcel carries no marker */
		parcel[gives].marked = newest(self).marked;
#endif
		parcel[gives].version = MOVED(newest(self).version[key_]);
#ifdef BREAK_COMMIT_FIRST /* an ordinary parcel leaves at once, too */
		parcel[gives].flying = true;
#else
		parcel[gives].flying = (lane_ == EXPRESS);
#endif
		gives++;
		propose(Give, key_, lane_, 0, 0);
		check()
	}
}

#ifdef BREAK_ONCE /* a parcel that comes again is taken again */
#define IS_NEXT(p) (p.number <= newest(self).taken[p.lane] + 1 && !newest(self).has[p.key])
#else
#define IS_NEXT(p) (p.number == newest(self).taken[p.lane] + 1)
#endif

#ifdef BREAK_FENCE /* the taker answers a fence, and then ignores it */
#define FENCED_OUT(p) false
#else
#define FENCED_OUT(p) (p.lane == EXPRESS && p.term < newest(self).fence)
#endif

#ifdef BREAK_DOOR /* any term takes a parcel whose give has not committed */
#define WRONG_DOOR(p) false
#else
#define WRONG_DOOR(p) (DOORS && !p.committed && p.door != me.term)
#endif

#ifdef BREAK_SEAL /* a sealed shelf goes on taking */
#define DECLINES false
#else
#define DECLINES newest(self).sealed
#endif

#ifdef BREAK_TAKE_AFTER_FENCING /* a new leader takes parcels while it waits for its fence */
#define MAY_TAKE MAY_PROPOSE
#else
#define MAY_TAKE SERVING
#endif

inline take(n) {
	d_step {
		n < GIVES && MAY_TAKE && parcel[n % GIVES].flying && parcel[n % GIVES].giver == peer &&
			IS_NEXT(parcel[n % GIVES]) && !FENCED_OUT(parcel[n % GIVES]) && !WRONG_DOOR(parcel[n % GIVES]) && !DECLINES;
		markIf(parcel[n % GIVES].marked);
		propose(Take, parcel[n % GIVES].key, parcel[n % GIVES].lane, parcel[n % GIVES].number, parcel[n % GIVES].version)
	}
}

#ifdef BREAK_TAKEN_COMMITTED /* the taker reports a take that it has only proposed */
#define TAKEN(lane) newest(peer).taken[lane]
#else
#define TAKEN(lane) committed(peer).taken[lane]
#endif

inline forget(lane_, n) {
	d_step {
		SERVING && n <= TAKEN(lane_) && newest(self).outbox[AT(lane_, n)];
#ifndef BREAK_CUT_TAKEN /* the word that a parcel was taken carries no marker */
		markIf(TAKEN_LATE(lane_, n));
#endif
		propose(Forget, 0, lane_, n, 0);
		for (i : 0 .. GIVES - 1) { /* It stops sending. What is still in flight may all be lost. */
			if
			:: parcel[i].giver == self && parcel[i].lane == lane_ && parcel[i].number == n && n > committed(peer).taken[lane_] ->
				parcel[i].flying = false
			:: else
			fi
		}
		skip
	}
}

#if defined(BREAK_NO_TIMEOUT) /* the giver takes back what has not been taken so far */
#define NEVER_AGAIN true
#elif defined(BREAK_SEAL_COMMITTED) /* the taker declines on a seal that it has only proposed */
#define NEVER_AGAIN newest(peer).sealed
#else
#define NEVER_AGAIN committed(peer).sealed
#endif

#ifdef BREAK_MARKS /* a retired shelf leaves no numbers in the atlas */
#define MARK(lane) (GONE(peer) -> 0 : committed(peer).taken[lane])
#else
#define MARK(lane) committed(peer).taken[lane]
#endif

inline retrieve(lane_) {
	d_step {
		SERVING && NEVER_AGAIN && newest(self).outbox[AT(lane_, newest(self).given[lane_])];
		markIf(TAKEN_LATE(lane_, MARK(lane_)));
		propose(Retrieve, 0, lane_, MARK(lane_), 0)
	}
}

/* ---- Failover ---- */

inline resume() {
	me.fencing = false;
	for (i : 0 .. GIVES - 1) { /* The outbox goes out again, under the new term. */
		parcel[i].term = (parcel[i].committed && parcel[i].giver == self -> me.term : parcel[i].term)
	}
	check()
}

inline failOver() {
	d_step {
		failovers < FAILOVERS && !GONE(self);
		failovers++;
		me.saidTaken = DOORS * newest(self).taken[EXPRESS];
		for (i : 1 .. GIVES) {
			me.saidKeys[i] = DOORS * newest(self).unconfirmed[i];
			me.saidMoves[i] = DOORS * newest(self).unconfirmedMoves[i]
		}
		dropProposals();
		me.term++;
		if
#ifndef BREAK_FENCE_FIRST /* a new leader serves at once */
		:: committed(self).partner -> me.fencing = true; me.asked = me.term
#endif
		:: else -> resume()
		fi;
		skip
	}
}

#if defined(BREAK_FENCE_WHILE_FENCING) /* "serves nothing" includes fences */
#define MAY_FENCE SERVING
#elif defined(BREAK_FENCE_WHILE_SEALED) /* "declines everything" includes fences */
#define MAY_FENCE (MAY_PROPOSE && !newest(self).sealed)
#else
#define MAY_FENCE MAY_PROPOSE
#endif

inline fenceOut() {
	d_step {
		MAY_FENCE && shelf[peer].asked > newest(self).fence;
		propose(Fence, 0, 0, shelf[peer].asked, 0)
	}
}

#if defined(BREAK_ANSWER_COMMITTED) /* the taker answers a fence that it has only proposed */
#define ANSWER newest(peer)
#else
#define ANSWER committed(peer)
#endif

#ifdef BREAK_ANSWER_TERM /* the answer to an earlier leader's fence will do */
#define ANSWERED (GONE(peer) || ANSWER.fence > 0)
#define REPORTED ANSWER.fencedAt
#else
#define ANSWERED (GONE(peer) || ANSWER.fence >= me.term)
#define REPORTED ANSWER.taken[EXPRESS]
#endif

#define NEXT_EXPRESS (newest(self).given[EXPRESS] + 1)
/* A retired partner has no keys to tell. */
#define UNRECORDED (REPORTED > newest(self).given[EXPRESS] && ANSWER.unconfirmed[NEXT_EXPRESS])

#ifdef BREAK_TESTIMONY_TERM /* the leader of any term may testify */
#define TESTIFIED (DOORS && shelf[peer].term > 0)
#else
#define TESTIFIED (DOORS && shelf[peer].term == committed(self).door + 1)
#endif
#ifdef BREAK_GIVE_AGAIN /* a testimony's parcels are not given again */
#define IN_DOUBT false
#else
#define IN_DOUBT (shelf[peer].saidTaken > newest(self).given[EXPRESS])
#endif
#define DOUBTED (shelf[peer].saidKeys[NEXT_EXPRESS] - 1)

inline recover() {
	if
	:: d_step {
		me.fencing && MAY_PROPOSE && ANSWERED && UNRECORDED;
#ifndef BREAK_CUT_FENCED /* the answer to a fence carries no marker */
		markIf(TAKEN_LATE(EXPRESS, NEXT_EXPRESS));
#endif
		propose(AdoptGive, ANSWER.unconfirmed[NEXT_EXPRESS] - 1, EXPRESS, ANSWER.unconfirmedMoves[NEXT_EXPRESS], 0)
	}
	:: d_step {
		me.fencing && ANSWERED && !UNRECORDED;
		resume()
	}
	:: d_step {
		me.fencing && MAY_PROPOSE && TESTIFIED && IN_DOUBT && shelf[peer].saidKeys[NEXT_EXPRESS] &&
			newest(self).has[DOUBTED] && MOVES(newest(self).version[DOUBTED]) == shelf[peer].saidMoves[NEXT_EXPRESS] - 1;
		for (i : 0 .. GIVES - 1) { /* The same parcel is now this term's. */
			if
			:: parcel[i].flying && parcel[i].giver == self && parcel[i].lane == EXPRESS && parcel[i].number == NEXT_EXPRESS && parcel[i].key == DOUBTED ->
				parcel[i].term = me.term;
				parcel[i].version = MOVED(newest(self).version[DOUBTED]);
				parcel[i].marked = newest(self).marked
			:: else
			fi
		}
		propose(Give, DOUBTED, EXPRESS, 0, 0)
	}
	:: d_step {
		me.fencing && TESTIFIED && !IN_DOUBT;
		resume()
	}
	fi
}

#ifdef BREAK_SETTLE_COMMITTED /* the giver reports a give that it has only proposed */
#define GIVEN newest(peer).given[EXPRESS]
#else
#define GIVEN committed(peer).given[EXPRESS]
#endif

inline giveCommitted(n) {
	d_step {
		SERVING && n <= GIVEN && newest(self).unconfirmed[n];
		propose(GiveCommitted, 0, 0, n, 0)
	}
}

/* ---- Retirement ---- */

#ifdef BREAK_SEAL_AFTER_PASSED /* a shelf seals itself, and so declines a parcel whose object it has relayed */
#define MAY_SEAL true
#else
#define MAY_SEAL (!newest(self).passed[0] && !newest(self).passed[1])
#endif

inline handOver(key_) {
	d_step {
		SERVING && newest(self).sealed && newest(self).has[key_];
		propose(HandOver, key_, 0, 0, 0)
	}
}

#define SOME(test) (test(1) || test(2) || test(3))
#define IN_OUTBOX(n) (n <= GIVES && (committed(1).outbox[AT(ORDINARY, n % NUMBERS)] || committed(1).outbox[AT(EXPRESS, n % NUMBERS)]))
#define UNCONFIRMED(n) (n <= GIVES && committed(1).unconfirmed[n % NUMBERS])

#if defined(BREAK_EMPTY_OUTBOX) /* it retires with parcels not yet taken */
#define BUSY SOME(UNCONFIRMED)
#elif defined(BREAK_SETTLED) /* it retires while only it knows what an express parcel held */
#define BUSY SOME(IN_OUTBOX)
#else
#define BUSY (SOME(IN_OUTBOX) || SOME(UNCONFIRMED))
#endif

inline retire() {
	d_step {
		self == 1 && !retired && committed(1).sealed && !committed(1).has[0] && !committed(1).has[1] && !BUSY;
		retired = true;
		for (i : 0 .. 2 * NUMBERS - 1) {
			committed(1).outbox[i] = 0;
			committed(1).unconfirmed[i / 2] = 0;
			committed(1).unconfirmedMoves[i / 2] = 0
		}
		me.fencing = false;
		dropProposals();
		check()
	}
}

proctype Run() {
	do
	:: commit()
	:: give(0, ORDINARY) :: give(1, ORDINARY) :: give(0, EXPRESS) :: give(1, EXPRESS)
	:: take(0) :: take(1) :: take(2)
	:: forget(ORDINARY, 1) :: forget(ORDINARY, 2) :: forget(ORDINARY, 3)
	:: forget(EXPRESS, 1) :: forget(EXPRESS, 2) :: forget(EXPRESS, 3)
	:: retrieve(ORDINARY) :: retrieve(EXPRESS)
	:: failOver() :: fenceOut() :: recover()
	:: giveCommitted(1) :: giveCommitted(2) :: giveCommitted(3)
	:: handOver(0) :: handOver(1) :: retire()
	:: d_step { /* Read stands for an operation that reads the object, and writes some other. */
		SERVING && uses < USES && newest(self).has[0];
		uses++;
		propose(Read, 0, 0, 0, newest(self).version[0])
	}
	:: d_step {
		SERVING && uses < USES && newest(self).has[0];
		uses++;
		propose(Write, 0, 0, 0, newest(self).version[0])
	}
	:: d_step {
		SERVING && partings < PARTINGS;
		partings++;
		propose(Partner, 0, 0, 0, 0)
	}
	:: d_step {
		DOORS && SERVING && newest(self).door < shelf[peer].term && !ANY_PENDING(self, IS_PARTNER_CHANGE, 0);
		propose(Door, 0, 0, shelf[peer].term, 0)
	}
	:: d_step {
		SERVING && RETIRE && self == 1 && !newest(self).sealed && MAY_SEAL;
		propose(Seal, 0, 0, 0, 0)
	}
	:: d_step {
		CUT && MAY_PROPOSE && !newest(self).marked;
		markIf(true);
		propose(Mark, 0, 0, 0, 0)
	}
	:: timeout -> d_step { checkAtRest() }; break
	od
}

init {
	atomic {
		committed(0).has[0] = 1; newest(0).has[0] = 1;
		committed(0).has[1] = 1; newest(0).has[1] = 1;
		run Run(); run Run()
	}
}
