/*
 * How the shelves' logs stay consistent with each other when disks go back: the four rules of
 * internal/core/witness/neighbours.go.
 *
 * One object moves among three shelves. A move is three entries: the give, the take, and the giver's forgetting
 * of the parcel. rejoin.pml has the voters one by one. Here a shelf is the longest log on its voters' running disks.
 * Each shelf's disks are copied at any time. Then all stop, and each shelf starts on its copy or on its own disks.
 * Afterwards a newer disk may return, a shelf may restart, and an operator may give one up, or confirm disks that never went back.
 *
 * Proxies' tables of marks may have lost anything. What is left of them is one mark of each shelf, from any time or none.
 *
 * It checks, of the shelves that have gone on:
 *   - none lacks a give that led to another's take. The object would have two copies;
 *   - none lacks a take whose parcel another has forgotten. It would have none;
 *   - none lacks a give that led to a take which a table knows of. It would serve an old state, though a witness is left.
 *
 * An inquiry is one step, and the election a later one. The model leaves out express parcels, directories,
 * silent proxies and what a recovery revives.
 */

#ifndef MOVES
#define MOVES 2
#endif
#define N 3

typedef Log {
	byte length;
	byte gave, took, forgot; /* a bit for each move */
	byte saw[N]              /* the logged marks */
}

Log log[N], spare[N];  /* the copy until the stop, and the newer disk after it */
byte table[N];         /* the mark that is left outside the logs */
byte witnessed;        /* the moves whose takes those marks cover */

byte moves;
byte giver[MOVES], taker[MOVES];
byte gaveAt[MOVES], tookAt[MOVES]; /* the marks that the parcel and its confirmation carry */
byte owed[N], owedTo[N];           /* for BREAK_MARK_FIRST */

bool stopped;
bool wentBack[N], returned[N], givenUp[N];
bool allowed[N];       /* its inquiry has passed */
bool wentOn[N];        /* in a later term, so that its log excludes all that it lacks */
bool leads[N];

#define BIT(m) (1 << (m))
#define HOLDER (moves == 0 -> 0 : taker[moves - 1])
#define ARRIVED (moves == 0 || tookAt[moves - 1] != 0)

hidden byte i, j, k, known;
hidden Log swap;

inline assign(to, from) {
	to.length = from.length; to.gave = from.gave; to.took = from.took; to.forgot = from.forgot;
	to.saw[0] = from.saw[0]; to.saw[1] = from.saw[1]; to.saw[2] = from.saw[2]
}

inline see(s, other, mark) {
	log[s].saw[other] = (mark > log[s].saw[other] -> mark : log[s].saw[other])
}

/* Rule 1. */
inline restOn(s, other, mark) {
	log[s].length++;
#if defined(BREAK_LOGGED_MARKS) /* only the leader hears the mark, and its table may be lost */
	skip
#elif defined(BREAK_MARK_FIRST) /* the mark is logged in a later entry */
	owed[s] = mark; owedTo[s] = other
#else
	see(s, other, mark)
#endif
}

inline give(s, to) {
	log[s].length++; log[s].gave = log[s].gave | BIT(moves);
	giver[moves] = s; taker[moves] = to; gaveAt[moves] = log[s].length;
	moves++
}

inline forget(s, m) {
#ifdef BREAK_TAKEN_MARK /* only parcels carry marks */
	log[s].length++;
#else
	restOn(s, taker[m], tookAt[m]);
#endif
	log[s].forgot = log[s].forgot | BIT(m)
}
#define MAY_FORGET(s, m) (m < moves && giver[m % MOVES] == s && tookAt[m % MOVES] != 0 && !(log[s].forgot & BIT(m)))

inline inquire(s) {
	allowed[s] = true;
	for (i : 0 .. N - 1) {
		known = table[i];
		for (j : 0 .. N - 1) {
#ifndef BREAK_LOGS_ANSWER /* rule 2: an answer has only the table */
			known = (!givenUp[j] && log[j].saw[i] > known -> log[j].saw[i] : known);
#endif
#if defined(BREAK_EXCLUDED) /* rule 4: nobody looks at what was written in a mark's place */
			k = false;
#elif defined(BREAK_OTHERS_EXCLUDED) /* each shelf looks only at its own marks */
			k = j == s;
#else
			k = true;
#endif
			allowed[s] = allowed[s] && !(k && !givenUp[j] && !leads[j] && !givenUp[i] && wentOn[i] && log[j].saw[i] > log[i].length)
		}
		if
		:: givenUp[i] ->
#ifndef BREAK_GIVEN_UP /* rule 3: voters go on once a shelf has been given up */
			allowed[s] = false;
#endif
			skip
		:: !givenUp[i] && !wentOn[i] && known > log[i].length ->
#ifdef BREAK_WAIT /* rule 3: voters do not wait for another shelf that has gone back */
			allowed[s] = allowed[s] && i != s
#else
			allowed[s] = false
#endif
		:: else
		fi
	}
	skip
}

inline check() {
	for (k : 0 .. MOVES - 1) {
		if
		:: k < moves ->
			for (j : 0 .. N - 1) {
				assert(!(wentOn[j] && log[j].took >= BIT(k) && wentOn[giver[k]] && !(log[giver[k]].gave & BIT(k))))
			}
			assert(!(wentOn[giver[k]] && (log[giver[k]].forgot & BIT(k)) && wentOn[taker[k]] && !(log[taker[k]].took & BIT(k))));
			assert(!(witnessed >= BIT(k) && wentOn[giver[k]] && !(log[giver[k]].gave & BIT(k))))
		:: else
		fi
	}
#ifdef REACH_ALL_AFTER_A_LOSS
	assert(!(leads[0] && leads[1] && leads[2] && wentBack[0] && !returned[0] && moves == MOVES));
#endif
#ifdef REACH_ALL_AFTER_A_RETURN
	assert(!(leads[0] && leads[1] && leads[2] && returned[0] && witnessed >= BIT(MOVES - 1)));
#endif
	skip
}

inline choose(s) {
	if
	:: spare[s].length < log[s].length ->
		assign(swap, log[s]); assign(log[s], spare[s]); assign(spare[s], swap); wentBack[s] = true
	:: assign(spare[s], log[s])
	fi
}

active [N] proctype shelf() {
#define ME _pid
end:	do
	:: d_step { !stopped && moves < MOVES && HOLDER == ME && ARRIVED -> give(ME, (ME + 1) % N) }
	:: d_step { !stopped && moves < MOVES && moves > 0 && HOLDER == ME && ARRIVED -> give(ME, (ME + 2) % N) }
	:: d_step { !stopped && HOLDER == ME && !ARRIVED ->
		k = moves - 1;
		restOn(ME, giver[k], gaveAt[k]);
		log[ME].took = log[ME].took | BIT(k); tookAt[k] = log[ME].length }
	:: d_step { !stopped && MAY_FORGET(ME, 0) -> forget(ME, 0) }
	:: d_step { !stopped && MAY_FORGET(ME, 1) -> forget(ME, 1) }
	:: d_step { !stopped && MAY_FORGET(ME, 2) -> forget(ME, 2) }
	:: d_step { !stopped && owed[ME] != 0 -> log[ME].length++; see(ME, owedTo[ME], owed[ME]); owed[ME] = 0 }
	:: d_step { !stopped -> assign(spare[ME], log[ME]) }
	:: d_step { !stopped -> table[ME] = log[ME].length; witnessed = witnessed | log[ME].took }

	:: d_step { stopped && !givenUp[ME] && !leads[ME] -> inquire(ME) }
	:: d_step { stopped && !givenUp[ME] && (allowed[ME] || !wentBack[ME]) -> allowed[ME] = false; wentOn[ME] = true; leads[ME] = true; check() }
	:: d_step { leads[ME] -> leads[ME] = false }
	/* One that returns later gives way: see rejoin.pml. */
	:: d_step { wentBack[ME] && !returned[ME] && !wentOn[ME] -> assign(log[ME], spare[ME]); returned[ME] = true; allowed[ME] = false }
	:: d_step { stopped && !wentOn[ME] -> givenUp[ME] = true; allowed[ME] = false }
	od
}

active proctype disaster() {
	atomic { stopped = true; choose(0); choose(1); choose(2) }
}
