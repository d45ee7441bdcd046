/*
 * A recovery of the atlas freezes the old group's voters, and one that has failed lets them thaw
 * (internal/core/node/atlasrecovery.go, atlasthaw.go).
 *
 * A recovery asks in rounds, and each voter freezes before it answers. A frozen voter asks the old group for a leader, and thaws
 * once a quorum has echoed since. Every message may be lost or late, and a recovery may be given up and begun again at any time.
 * There are no clocks. The old group commits whenever most voters are thawed.
 *
 * The model asks whether a voter of the old group can run once a recovery has finished, and whether the new atlas can lack a commit.
 */

#ifndef N
#define N 3
#endif
#define ALL ((1 << N) - 1)
#define MOST(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1) + ((set) >> 4 & 1) > N / 2)
#define HAS(set, v) ((set) >> (v) & 1)
#define COMMITS 2

/* The old group. */
byte frozen;    /* a set of voters */
byte committed; /* versions of the atlas */
byte stored[N];
byte asks;      /* the frozen voters whose questions for a leader still count */
byte echoed[N]; /* who has echoed since that question was asked */

/* The recovery. A voter's freeze has a number, of which only this matters: is it that of its last answer? */
byte unthawed; /* the voters that have stayed frozen since they last answered */
byte answered; /* in this round */
bool repeats;  /* a whole round came before this one, and no answer so far has another number */
byte newest;   /* in this round's answers */
bool finished;

inline freeze(v) {
	frozen = frozen | 1 << v;
#ifndef BREAK_VOID /* a request to freeze leaves a question for a leader standing */
	asks = asks & ~(1 << v);
	echoed[v] = 0;
#endif
}

active [N] proctype voter() {
	byte other;
end:
	do
	:: d_step { /* It answers the present round. */
		!finished && !HAS(answered, _pid) ->
		freeze(_pid);
#ifndef BREAK_SAME_FREEZE /* any two rounds will do */
		repeats = repeats && HAS(unthawed, _pid);
#endif
		unthawed = unthawed | 1 << _pid;
		answered = answered | 1 << _pid;
		newest = (stored[_pid] > newest -> stored[_pid] : newest)
	}
	:: d_step { freeze(_pid) } /* The request of an earlier round comes late. */
	:: d_step { HAS(frozen, _pid) -> asks = asks | 1 << _pid }
	:: atomic { /* It echoes for another's question. */
		!HAS(frozen, _pid) ->
		select(other : 0 .. N - 1);
		echoed[other] = echoed[other] | HAS(asks, other) << _pid;
		other = 0
	}
	:: d_step {
		HAS(asks, _pid) && MOST(echoed[_pid]) ->
		assert(!finished);
		frozen = frozen & ~(1 << _pid);
		unthawed = unthawed & ~(1 << _pid);
		asks = asks & ~(1 << _pid);
		echoed[_pid] = 0
	}
	od
}

active proctype group() {
	byte v;
end:
	do
	:: d_step {
		MOST(ALL & ~frozen) && committed < COMMITS ->
		committed++;
		for (v : 0 .. N - 1) { stored[v] = (HAS(frozen, v) -> stored[v] : committed) }
		v = 0
	}
	od
}

#ifdef BREAK_SECOND_ROUND /* one round is enough */
#define ENOUGH true
#else
#define ENOUGH repeats
#endif

active proctype recovery() {
	do
	:: d_step { answered = 0; newest = 0; repeats = false } /* It is given up, and begun again. */
	:: d_step { answered == ALL && !ENOUGH -> answered = 0; newest = 0; repeats = true }
	:: atomic {
		answered == ALL && ENOUGH ->
		finished = true;
		assert(frozen == ALL && newest == committed);
#ifdef REACH_FINISH
		assert(committed < COMMITS);
#endif
		break
	}
	od
}
