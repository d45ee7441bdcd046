/*
 * How a write gets its witness, and how the witnesses are asked:
 * internal/core/witness.
 *
 * rejoin.pml has the voters one by one. Here they are one group, which restarts as a whole, with its own
 * disks or with copies from before the write. Two proxies are outside it. They may crash at any time, but
 * their disks do not go back. Messages are late, repeated and lost.
 *
 * It checks that the group never serves without a write that has been confirmed, and is never refuted unless a write has committed.
 *
 * WAY says how the write is confirmed:
 *   0  by an answer to outsider 0
 *   1  by a parcel to outsider 0, which answers no request
 *   2  by a voter, to its own client
 *   3  the same, but the courier asks the witness as it commits, whether or not the leader ever hears of that
 * With EXCUSED, inquiries do not wait for outsider 0, as for a proxy that the atlas calls silent.
 *
 * A read that shows the write confirms it in the same ways.
 *
 * It leaves out that a proxy gives up on a second witness after a while: see bug 1461.
 */

#ifndef WAY
#define WAY 0
#endif
#ifndef RESTARTS
#define RESTARTS 2
#endif

#if defined(EXCUSED) || defined(BREAK_WAIT_FOR_ALL)
/* BREAK_WAIT_FOR_ALL: an inquiry gives up on a witness that is late. */
#define ASKED (answered[1] == life)
#else
#define ASKED (answered[0] == life && answered[1] == life)
#endif

/* BREAK_SECOND_WITNESS: an origin that is no reliable witness confirms by itself. */
#if (WAY >= 2 || defined(EXCUSED)) && !defined(BREAK_SECOND_WITNESS)
#define SECONDED seconded
#else
#define SECONDED true
#endif

/* BREAK_DELAY: an answer leaves for an excused proxy before its commit has a witness. */
#if defined(EXCUSED) && !defined(BREAK_DELAY) && !defined(BREAK_SECOND_WITNESS)
#define DELAYS true
#else
#define DELAYS false
#endif

/* BREAK_MARK_SYNCED: an answer does not wait for its mark to reach the disk. */
#if WAY >= 2 || defined(BREAK_MARK_SYNCED)
#define SYNCED true
#else
#define SYNCED disk[0]
#endif

/* BREAK_SECOND_SYNCED: the second witness answers before its sync. */
#ifdef BREAK_SECOND_SYNCED
#define SAVED known[1]
#else
#define SAVED disk[1]
#endif

/* BREAK_EARLY_MARK: the witness is asked beside the commit, which may then fail. */
#ifdef BREAK_EARLY_MARK
#define COURIER_ASKS serving
#else
#define COURIER_ASKS (WAY == 3 && wroteIn == life)
#endif

/* Whether an outsider believes a mark that answers no request of its own. */
#ifdef BREAK_TERM_CHECK
#define CHECKED(o) true
#else
#define CHECKED(o) (!spoke[o] || checked[o] == wroteIn)
#endif

/* BREAK_LATE_ANSWER: an answer counts though its request is older than an inquiry. */
#if WAY == 1
#define BELIEVED CHECKED(0)
#elif defined(BREAK_LATE_ANSWER)
#define BELIEVED true
#else
#define BELIEVED !outdated
#endif

byte life = 1;     /* of the voters' processes, and so their leader's term */
bool serving = true;
bool has;         /* their logs have the write */
byte wroteIn;     /* the life in which it committed */

bool known[2], disk[2];  /* the mark, at each outsider */
bool spoke[2];
byte answered[2];        /* the latest life whose inquiry it has answered */
bool refuted;            /* an answer to this life had the mark */
byte checked[2];         /* the term whose leader it has heard since it spoke */
byte response[2];        /* a TermResponse on its way, */
bool fresh[2];           /* whose request followed the last inquiry */

bool delayed;     /* the leader keeps its answer back */
bool told;        /* the answer or the parcel is on its way */
bool outdated;    /* outsider 0 has spoken since it sent the request */
bool holding;     /* the origin has the answer */
bool asking;      /* a SaveMark is on its way to outsider 1 */
bool taken;       /* that one has it */
bool seconded;    /* and has answered */
bool confirmed;

inline speak(o) {
	answered[o] = life;
	refuted = refuted || known[o];
	spoke[o] = true;
	checked[o] = 0;
#ifndef BREAK_LATER_QUESTION /* a TermResponse counts though its request is older than the inquiry */
	fresh[o] = false;
#endif
	outdated = outdated || (o == 0 && wroteIn != 0)
}

/* An answer is of no use to a later process, but a parcel is. */
inline crash(o) {
	known[o] = disk[o];
#ifdef BREAK_DOUBT_AT_START /* a proxy forgets that it has spoken */
	spoke[o] = false;
#else
	spoke[o] = true;
#endif
	checked[o] = 0;
	fresh[o] = false;
	if
	:: o == 0 -> told = told && WAY == 1; holding = holding && WAY >= 2
	:: o == 1 -> asking = false; taken = false
	fi
}

active [2] proctype outsider() {
end:	do
	:: d_step { !serving -> speak(_pid) }
	:: d_step { known[_pid] -> disk[_pid] = true }
	:: d_step { serving -> response[_pid] = life; fresh[_pid] = true }
	:: d_step { fresh[_pid] -> checked[_pid] = response[_pid] }
	:: d_step { crash(_pid) }
	od
}

active proctype group() {
end:	do
	:: d_step { serving && wroteIn == 0 -> has = true; wroteIn = life; told = WAY < 2 && !DELAYS; delayed = DELAYS; holding = WAY == 2 }
	:: d_step { WAY == 3 && wroteIn == life -> holding = true }
	:: d_step { delayed && seconded -> told = true }
	:: atomic { life <= RESTARTS ->
		life++; serving = false; refuted = false; delayed = false; holding = holding && WAY < 2;
		if
		:: has = false
		:: skip
		fi }
	:: d_step { !serving && ASKED && (has || !refuted) -> serving = true }
	od
}

active proctype confirmation() {
end:	do
	:: d_step { told -> known[0] = true; holding = holding || BELIEVED }
	:: d_step { holding || delayed || COURIER_ASKS -> asking = true }
	:: d_step { asking -> known[1] = true; taken = true }
	:: d_step { taken && SAVED -> seconded = true }
	:: d_step { holding && SYNCED && SECONDED -> confirmed = true }
	:: assert(!(confirmed && serving && !has))
	:: assert(!(refuted && wroteIn == 0))
#ifdef REACH_RESUMPTION
	:: assert(!(confirmed && serving && wroteIn == 2 && life == 3))
#endif
	od
}
