/*
 * A group does without a removed voter, and takes that back (internal/core/replica/barred.go).
 *
 * There is one log, of which each voter has a prefix. Its odd entries change the standing of the last voter: they bar it,
 * excuse it, only bar it again, and let it count. A voter may be ignorant that its last entry is committed, but knows it of the others.
 * An entry is proposed once the one before is committed, by a leader that may change at any time.
 *
 * The removed voter runs on. Up to OLD disks go back to any earlier state. The model asks whether
 * all the others can then elect, by the unsure votes of them all, a candidate that lacks a committed entry.
 * It also asks whether somebody can be elected when all run, whatever each has applied.
 */

#ifndef N
#define N 5
#endif
#define OLD ((N - 1) / 2)
#define REMOVED (N - 1)
#define ENTRIES 10

#ifdef BREAK_BAR_FIRST /* one step does both */
#define BARRED_AT 3
#else
#define BARRED_AT 1
#endif
#ifdef BREAK_AWAIT_FIRST /* one step undoes both */
#define COUNTED_AT 5
#else
#define COUNTED_AT 7
#endif
#define BARS(applied) ((applied) >= BARRED_AT && (applied) < COUNTED_AT)
#define EXCUSES(applied) ((applied) >= 3 && (applied) < 5)
#ifdef BREAK_HEAR_BARRED /* its vote is awaited, and never counted */
#define HEARS(applied) (!BARS(applied))
#else
#define HEARS(applied) (!EXCUSES(applied))
#endif
#ifdef BREAK_BARRED_LEADS /* not even all voters can elect it */
#define STANDS(applied) (!BARS(applied))
#else
#define STANDS(applied) true
#endif
/* With all unsure, a candidate needs the others' votes, and that of the removed voter unless it excuses it. */
#define WINS(applied) (EXCUSES(applied) || HEARS(applied) && length[REMOVED] <= best)
#define REMOVED_WINS(applied) (STANDS(applied) && length[REMOVED] >= best)

byte length[N], committed, rollbacks;
bool unsure[N];

active [N] proctype Voter() {
end:
	do
	:: d_step { length[_pid] <= committed && length[_pid] < ENTRIES; length[_pid]++ }
	:: d_step { !unsure[_pid] && rollbacks < OLD; unsure[_pid] = true; rollbacks++ }
	:: d_step { unsure[_pid] && length[_pid] > 0; length[_pid]-- }
	od
}

active proctype Leaders() {
	byte i, acks, all, best;
	do
	:: d_step { /* commits the next entry. A new leader may not have applied the one before. */
		for (i : 0 .. N - 1) {
			acks = acks + (length[i] > committed && !unsure[i] && (i != REMOVED || !BARS(committed) || !BARS(committed - 1)));
			all = all + (length[i] > committed || i == REMOVED && (EXCUSES(committed) || EXCUSES(committed - 1)))
		}
		committed = committed + (acks > N / 2 || all == N);
		acks = 0;
		all = 0
	}
	:: d_step { /* only the longest log among the others gets all their votes */
		for (i : 0 .. REMOVED - 1) {
			best = (length[i] > best -> length[i] : best)
		}
#ifdef REACH_EXCUSE
		assert(!EXCUSES(best));
#endif
		assert(best >= committed || !EXCUSES(best) && !EXCUSES(best - 1));
		assert(best >= committed || length[REMOVED] >= committed);
		assert(WINS(best) && WINS(best - 1) || REMOVED_WINS(length[REMOVED]) && REMOVED_WINS(length[REMOVED] - 1));
		best = 0
	}
	od
}
