/*
 * What the voters that outlive a region can know.
 *
 * Of N voters, the first LEFT are left. Before that, any sure majority may have confirmed a write
 * while the others heard nothing, and up to OLD disks may have gone back to before it.
 *
 * The model has no election, and so stands for every design that serves with such majorities. It asks only whether
 * those that are left, of which at least SURE have not restarted, can all be ignorant of a confirmed write. If they
 * can, they are in the same state as in a run without that write, and whatever resumes there loses it here.
 * So a search that fails is a bound, and one that holds is a case in which some design could go on.
 *
 * FAREWELL is a rule that was not built (journal/survivors.md). A voter that stops gracefully tells
 * the others that are left what its disk has. It counts as sure if it returns with just that.
 * With CONFIRM, an operator may say truthfully that a disk is current.
 */

#ifndef N
#define N 5
#endif
#ifndef OLD
#define OLD ((N - 1) / 2)
#endif

/* Sets of voters. */
byte has, unsure, old;
bool confirmed, saidFarewell;

#define BIT(n) (1 << (n))
#define SIZE(s) (((s) & 1) + ((s) >> 1 & 1) + ((s) >> 2 & 1) + ((s) >> 3 & 1) + ((s) >> 4 & 1))
#define SURVIVORS (BIT(LEFT) - 1)
#define ME BIT(_pid)
#define TRUSTED (~unsure | saidFarewell) /* voter 0 is the one that stops */

active [N] proctype Voter() {
end:
	do
	:: d_step { /* acknowledges the write */
		!confirmed && !(unsure & ME);
		has = has | ME;
		confirmed = SIZE(has) > N / 2
	}
	:: unsure = unsure | ME /* restarts on its own disk */
	:: d_step { /* restarts on a copy */
		SIZE(old | ME) <= OLD;
		old = old | ME;
		unsure = unsure | ME;
		has = has & ~ME
	}
#ifdef FAREWELL
	:: d_step {
		_pid == 0 && !((unsure | has) & ME);
		saidFarewell = true;
		unsure = unsure | ME
	}
#endif
#ifdef CONFIRM
	:: d_step { !(old & ME); unsure = unsure & ~ME }
#endif
	:: assert(!(confirmed && SIZE(SURVIVORS & TRUSTED) >= SURE && !(SURVIVORS & has)))
	od
}
