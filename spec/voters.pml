/*
 * One Raft group whose voters follow the atlas's plans, and whose replicas are erased
 * once they have left it.
 *
 * Every change of configuration records the plan that it serves, and no leader reconfigures
 * by an older one. The atlas lists the planned voters and the former ones, until a leader
 * reports that the plan is carried out. A replica is erased only on a leader's answer that
 * it is no member, and only if it has no later term or entry than the answer. It keeps the
 * answer's index, and takes no snapshot from before it.
 *
 * Checked:
 *   - A term has one leader, and that has every entry committed in an earlier term.
 *   - Every quorum of the present configuration has a replica that holds all that is committed.
 *   - If all restart, the replicas that are listed and not erased still make a quorum.
 *   - The atlas lists every member, and each of its constant voters is a voter.
 * The atlas may stop at any point, so the last holds of all that the group can come to be.
 *
 * With OWN_PLANS the group is the atlas's own. Its leader proposes each plan, and each end of the former
 * voters, as an entry. Changes then record no plan, since a leader has the latest in its log. A plan may come
 * at any moment and name any voters, so this holds however soon a silent voter is given up.
 *
 * As in etcd's Raft, a change takes effect when it is applied, and a replica stores the
 * commit index only with entries. What is abstracted:
 *   - Proxies have no atlas of their own. A leader follows any plan ever made, and any
 *     replica may ask, or be created, at any time. There are no clocks.
 *   - Nothing in flight is lost, and nothing need arrive. Any entry, snapshot, report or
 *     answer can arrive at any later time, and votes and acknowledgements count for ever.
 *   - Messages that could only make a replica refuse more are left out: heartbeats,
 *     rejections, pre-votes, and requests from a candidate that has given up.
 *   - A leader has one entry uncommitted at a time, which stands for the writes that are
 *     proposed meanwhile too. It adds and removes learners all at once.
 *   - A restart loses only what a replica knew to be committed, so a candidate just chooses
 *     whether it knows. Old disks are the subject of rejoin.pml.
 *   - Only a replica that has a snapshot is erased. An empty one has nothing to forget.
 */

#ifndef N
#define N 4        /* replicas; 5 at most */
#endif
#ifndef FIRST
#define FIRST 3    /* voters at the start */
#endif
#ifndef FEWEST
#define FEWEST 3   /* voters in a plan */
#endif
#ifndef MOST
#define MOST 3
#endif
#ifndef PLANS
#define PLANS 1    /* besides the first; 3 at most */
#endif
#ifndef BALLOTS
#define BALLOTS 1  /* candidacies, besides that of the first leader; 3 at most */
#endif
#ifndef ENTRIES
#define ENTRIES 8  /* proposals; 14 at most */
#endif
#ifndef ERASURES
#define ERASURES 1
#endif

/* Any leader follows the atlas that it has, and any replica goes when an atlas has dropped it. */
#ifdef OLD_DESIGN
#define BREAK_STALE_PLAN
#define BREAK_REPORT_PLAN
#define BREAK_GROUPS_WORD
#endif

/* Sets of replicas and of entries are bit masks, which a trace prints in hexadecimal. */
#define BIT(n) (1 << (n))
#define SIZE(s) (((s) & 1) + ((s) >> 1 & 1) + ((s) >> 2 & 1) + ((s) >> 3 & 1) + ((s) >> 4 & 1))
#define WITHIN(a, b) (((a) & ~(b)) == 0)

/* Entries form a tree, whose root, entry 0, is the genesis. A configuration is named by the entry that made it. */
typedef Entry {
	byte term;
	short log;   /* itself and each entry before it */
	byte config; /* the last change in that log */
	byte under;  /* the configuration that its leader had applied, which whoever stores the entry knows to be committed */
	byte acks;
	bool committed; /* by its own leader */

	/* Of a change. */
	byte voters, outgoing, learners, plan;

#ifdef OWN_PLANS
	byte atlasPlan, atlasFormer; /* the atlas with this entry applied */
	byte planBefore;             /* and without it */
#endif
}

typedef Replica {
	/* On disk. The term of an empty replica is 0, and a log is named by its last entry. */
	byte term;
	byte last;
	byte tombstone; /* the entry that last allowed it to be erased */

	/* In memory. */
	byte votes; /* while it stands */
	byte under; /* the configuration by which it counts them */
	bool leads;
}

Entry entry[ENTRIES + 1];
Replica replica[N];
byte newest; /* of the committed entries */
byte led;    /* the terms that have had a leader */

/* The atlas. */
byte plan[PLANS + 1];
byte planned, former, constant;
byte dropped; /* replicas that some version has stopped listing */

byte entries, ballots, erasures, plans;

hidden byte i, j, holders, present, best;

#define ME (_pid - 1)
#define me replica[ME]
#define LISTED (plan[planned] | former)
#define HOLDS(last, e) (entry[last].log & BIT(e))
/* Within a term, later entries have higher numbers. */
#define AS_GOOD(a, b) (entry[a].term > entry[b].term || entry[a].term == entry[b].term && a >= b)

#define CONFIG(e) entry[entry[e].config]
#define NOW CONFIG(me.last)
#define VOTING(c) (entry[c].voters | entry[c].outgoing)
#define MEMBERS(c) (VOTING(c) | entry[c].learners)
#define MAJORITY(s, half) (half == 0 || 2 * SIZE((s) & half) > SIZE(half))
#define QUORUM(s, c) (MAJORITY(s, entry[c].voters) && MAJORITY(s, entry[c].outgoing))
#define STEADY(e) (CONFIG(e).outgoing == 0 && CONFIG(e).learners == 0)

/* A committed entry that was proposed after the last change was applied. A quorum then knows of that change for good. */
#define SETTLED(e) (entry[e].committed && entry[e].under == entry[e].config)

#ifdef UNSURE /* a replica that was ever erased counts only in a quorum one larger, which is stricter than rejoin.pml */
#define ERASED(r) (r < N && replica[r % N].tombstone != 0 -> BIT(r) : 0)
#define SURE(s) ((s) & ~(ERASED(0) | ERASED(1) | ERASED(2) | ERASED(3) | ERASED(4)))
#define WIDE(s, half) (WITHIN(half, s) || SIZE((s) & half) >= SIZE(half) / 2 + 2)
#define AGREED(s, c) (QUORUM(SURE(s), c) || WIDE(s, entry[c].voters) && WIDE(s, entry[c].outgoing))
#else
#define AGREED(s, c) QUORUM(s, c)
#endif

/* Reconfiguration. */

#ifdef BREAK_STALE_PLAN /* a leader follows a plan older than its configuration's */
#define MAY_FOLLOW(p) true
#elif defined(OWN_PLANS) /* a change can be proposed while a plan is uncommitted, and a deposed leader can hear of later plans */
#define MAY_FOLLOW(p) (p >= entry[me.last].atlasPlan || p == entry[me.last].planBefore)
#else
#define MAY_FOLLOW(p) (p >= NOW.plan)
#endif

#ifdef BREAK_PLAN_KEPT /* a leader that leaves a joint configuration records its own plan, even if that is older */
#define RECORDED(p) p
#else
#define RECORDED(p) NOW.plan
#endif

#if defined(BREAK_EMPTY_CHANGE) || defined(OWN_PLANS) /* a plan is recorded only along with a change of members */
#define RECORDS(e, p) false
#else
#define RECORDS(e, p) (p > CONFIG(e).plan)
#endif

/* The atlas. */

#ifdef BREAK_REPORT_PLAN /* it is enough that the present leader has seen the plan */
#define SERVES_PLAN(e) (e == newest)
#else
#define SERVES_PLAN(e) (CONFIG(e).plan >= planned)
#endif

#ifdef BREAK_REPORT_MEMBERS /* a configuration that records the plan is taken to fulfil it */
#define AS_PLANNED(e) true
#else
#define AS_PLANNED(e) (MEMBERS(entry[e].config) == plan[planned])
#endif

#ifdef BREAK_REPORT_STEADY /* planned voters may still be learners, or in one half only */
#define COMPLETE(e) true
#else
#define COMPLETE(e) STEADY(e)
#endif

#ifdef BREAK_REPORT_SETTLED /* a change is reported as soon as it is committed */
#define REPORTED(e) entry[e].committed
#else
#define REPORTED(e) SETTLED(e)
#endif

#define FULFILS(e) (REPORTED(e) && SERVES_PLAN(e) && AS_PLANNED(e) && COMPLETE(e))

#ifdef BREAK_FORMER /* a new plan remembers only the last one's voters */
#define REMEMBERED plan[planned]
#else
#define REMEMBERED LISTED
#endif

#ifdef BREAK_CONSTANT /* it is enough to be in the last two plans */
#define ALWAYS plan[planned]
#else
#define ALWAYS constant
#endif

/* Erasure. */

#ifdef BREAK_ANSWER_SETTLED /* a leader answers as soon as the change is committed */
#define MAY_ANSWER(e) entry[e].committed
#else
#define MAY_ANSWER(e) SETTLED(e)
#endif

#ifdef BREAK_ANSWER_OUTGOING /* the outgoing half of a joint configuration is told to go */
#define KEPT(c) (entry[c].voters | entry[c].learners)
#else
#define KEPT(c) MEMBERS(c)
#endif

#ifdef BREAK_ANSWER_TERM /* an answer holds for a replica that has since voted in a later term */
#define NO_LATER_TERM(e) true
#else
#define NO_LATER_TERM(e) (entry[e].term >= me.term)
#endif

#ifdef BREAK_ANSWER_LOG /* an answer holds for a replica that has since been given later entries */
#define NO_LATER_ENTRY(e) true
#else
#define NO_LATER_ENTRY(e) AS_GOOD(e, me.last)
#endif

#ifdef BREAK_GROUPS_WORD /* an atlas is enough, even a stale one; it leaves the best tombstone there is */
#define MAY_GO(e) (e == newest && (dropped & BIT(ME)) && !me.leads)
#else
#define MAY_GO(e) (MAY_ANSWER(e) && !(KEPT(entry[e].config) & BIT(ME)) && NO_LATER_TERM(e) && NO_LATER_ENTRY(e))
#endif

#if defined(BREAK_TOMBSTONE) /* an erased replica keeps nothing */
#define MAY_RESTORE(e) true
#elif defined(BREAK_TOMBSTONE_INDEX) /* it keeps only the term */
#define MAY_RESTORE(e) (entry[e].term >= entry[me.tombstone].term)
#else
#define MAY_RESTORE(e) HOLDS(e, me.tombstone)
#endif

inline check() {
	for (i : 0 .. entries) {
		for (j : 0 .. entries) {
			assert(!(entry[i].committed && entry[j].term > entry[i].term && !HOLDS(j, i)))
		}
	}
	holders = 0;
	present = 0;
	best = 0;
	for (i : 0 .. N - 1) {
		if
		:: replica[i].term != 0 ->
			holders = holders | (HOLDS(replica[i].last, newest) -> BIT(i) : 0);
			present = present | BIT(i) & LISTED;
			best = ((LISTED & BIT(i)) && AS_GOOD(replica[i].last, best) -> replica[i].last : best)
		:: else
		fi
	}
#ifndef ONLY_LOSS /* which leaves out all checks but those of committed entries */
	assert(WITHIN(MEMBERS(entry[newest].config), LISTED));
	assert(WITHIN(constant, CONFIG(newest).voters));
	assert(WITHIN(constant, CONFIG(newest).outgoing) || CONFIG(newest).outgoing == 0);
#ifndef OWN_PLANS
	/* A leader that has nothing to do for the plan must be able to report so. */
	for (i : 0 .. N - 1) {
		j = replica[i].last;
		assert(!replica[i].leads || j != newest || !SETTLED(j) || !STEADY(j) || CONFIG(j).voters != plan[planned] ||
			RECORDS(j, planned) || FULFILS(j))
	}
#endif
	/* A proxy that is not listed may leave for good. */
	assert(QUORUM(present, entry[best].under));
#endif
#ifdef REACH_RETURN /* meant to fail: a replica is erased, and votes again once the last plan is carried out */
	for (i : 0 .. N - 1) {
		assert(!(planned == PLANS && former == 0 && (constant & BIT(i)) && replica[i].tombstone != 0))
	}
#endif
#ifdef REACH_SWAPS /* meant to fail: all plans are made, the last is carried out, and a replica is erased */
	assert(!(planned == PLANS && former == 0 && erasures > 0));
#endif
	assert(!QUORUM(~holders, entry[newest].config))
}

inline acknowledge(e) {
	if
	:: !entry[e].committed && (VOTING(entry[e].under) & BIT(ME)) ->
		entry[e].acks = entry[e].acks | BIT(ME);
		if
		:: AGREED(entry[e].acks, entry[e].under) ->
			printf("entry %d is committed\n", e);
			entry[e].committed = true;
			entry[e].acks = 0;
			newest = (HOLDS(newest, e) -> newest : e);
#ifdef OWN_PLANS
			planned = entry[newest].atlasPlan;
			former = entry[newest].atlasFormer;
#endif
		:: else
		fi
	:: else
	fi
}

inline propose(applied) {
	entries++;
	printf("%d proposes entry %d in term %d\n", ME, entries, me.term);
	entry[entries].term = me.term;
	entry[entries].log = entry[me.last].log | BIT(entries);
	entry[entries].config = entry[me.last].config;
	entry[entries].under = applied;
#ifdef OWN_PLANS
	entry[entries].atlasPlan = entry[me.last].atlasPlan;
	entry[entries].atlasFormer = entry[me.last].atlasFormer;
	entry[entries].planBefore = entry[me.last].atlasPlan;
#endif
	me.last = entries;
	acknowledge(entries)
}

inline change(newVoters, newOutgoing, newLearners, newPlan) {
	entry[entries + 1].voters = newVoters;
	entry[entries + 1].outgoing = newOutgoing;
	entry[entries + 1].learners = newLearners;
#ifndef OWN_PLANS
	entry[entries + 1].plan = newPlan;
#endif
	printf("%d follows plan %d: voters %x, outgoing %x, learners %x\n", ME, newPlan, newVoters, newOutgoing, newLearners);
	propose(entry[me.last].config);
	entry[entries].config = entries
}

/* A leader steps down when it applies its own removal. */
#define IDLE (me.leads && entry[me.last].committed && (VOTING(entry[me.last].config) & BIT(ME)) && entries < ENTRIES)
#define NEWCOMERS(p) (plan[p] & ~NOW.voters)
#ifdef HASTY /* a learner is promoted whatever it holds, as an old acknowledgement could bring about */
#define HAS_CAUGHT_UP(r) BIT(r)
#else
#define HAS_CAUGHT_UP(r) (r < N && HOLDS(replica[r % N].last, entry[me.last].config) -> BIT(r) : 0)
#endif
#define CAUGHT_UP (HAS_CAUGHT_UP(0) | HAS_CAUGHT_UP(1) | HAS_CAUGHT_UP(2) | HAS_CAUGHT_UP(3) | HAS_CAUGHT_UP(4))

#define APPROACHES(p) (IDLE && p <= planned && NOW.outgoing == 0 && MAY_FOLLOW(p))

/* One step toward a plan. Its version may be recorded by itself at any point, as when a newcomer is slow. */
inline reconfigure(p) {
	if
	:: d_step {
		APPROACHES(p) && NOW.learners != NEWCOMERS(p);
		change(NOW.voters, 0, NEWCOMERS(p), p)
	}
	:: d_step {
		APPROACHES(p) && NOW.learners == NEWCOMERS(p) && NOW.voters != plan[p] && WITHIN(NEWCOMERS(p), CAUGHT_UP);
		change(plan[p], NOW.voters, 0, p)
	}
	:: d_step {
		APPROACHES(p) && NOW.learners == NEWCOMERS(p) && RECORDS(me.last, p);
		change(NOW.voters, 0, NOW.learners, p)
	}
	:: d_step { /* a leader that is on its way out leaves this to one that stays */
		IDLE && p <= planned && NOW.outgoing != 0 && (NOW.voters & BIT(ME));
		change(NOW.voters, 0, 0, RECORDED(p))
	}
	fi
}

/* The code does this after every change. Within a series, the next change serves as well. */
inline settle() {
	d_step {
		IDLE && !SETTLED(me.last) && STEADY(me.last);
		propose(entry[me.last].config)
	}
}

inline follow(newTerm) {
	me.term = newTerm;
	me.votes = 0;
	me.under = 0;
	me.leads = false
}

/* An entry arrives with all that the replica lacks before it. Its leader sends to the members that it knows of. */
#define SENT(e) ((MEMBERS(entry[e].under) | (entry[e].committed -> MEMBERS(entry[e].config) : 0)) & BIT(ME))
inline append(e) {
	d_step {
		e <= entries && me.term != 0 && entry[e].term >= me.term && !HOLDS(me.last, e) && SENT(e);
		printf("%d stores entry %d\n", ME, e);
		follow(entry[e].term);
		me.last = e;
		acknowledge(e)
	}
}

/* An empty replica neither votes nor acknowledges until it has a snapshot that names it. */
inline restore(e) {
	d_step {
		e <= entries && me.term == 0 && HOLDS(newest, e) && (MEMBERS(entry[e].config) & BIT(ME)) && MAY_RESTORE(e);
		printf("%d starts from a snapshot at entry %d\n", ME, e);
		me.term = entry[e].term;
		me.last = e
	}
}

inline stand(newTerm, applied) {
	d_step {
		ballots < BALLOTS && me.term != 0 && me.term < newTerm && newTerm <= BALLOTS + 1 &&
			HOLDS(newest, applied) && (VOTING(applied) & BIT(ME));
		printf("%d stands in term %d, counting by entry %d\n", ME, newTerm, applied);
		ballots++;
		follow(newTerm);
		me.votes = BIT(ME);
		me.under = applied
	}
}

inline standIn(t) {
	if :: stand(t, entry[me.last].under) :: stand(t, entry[me.last].config) fi
}

inline vote(r) {
	d_step {
		r < N && replica[r % N].votes != 0 && me.term != 0 && me.term < replica[r % N].term &&
			(VOTING(replica[r % N].under) & BIT(ME)) && AS_GOOD(replica[r % N].last, me.last);
		printf("%d votes for %d\n", ME, r);
		follow(replica[r % N].term);
		replica[r % N].votes = replica[r % N].votes | BIT(ME)
	}
}

inline win() {
	d_step {
		me.votes != 0 && AGREED(me.votes, me.under) && entries < ENTRIES;
		assert(!(led & BIT(me.term)));
		led = led | BIT(me.term);
		propose(me.under);
		me.votes = 0;
		me.under = 0;
		me.leads = true
	}
}

/* Whatever a leader could once answer may arrive now, and any number of times. */
inline erase(e) {
	d_step {
		erasures < ERASURES && e <= entries && me.term != 0 && MAY_GO(e);
		printf("%d is erased at entry %d\n", ME, e);
		erasures++;
		follow(0);
		me.last = 0;
		me.tombstone = (HOLDS(me.tombstone, e) -> me.tombstone : e);
		dropped = dropped & ~BIT(ME)
	}
}

inline assign(s) {
	d_step {
		planned < PLANS && s < BIT(N) && SIZE(s) >= FEWEST && SIZE(s) <= MOST && s != plan[planned];
		former = REMEMBERED & ~s;
		constant = ALWAYS & s;
		planned++;
		plan[planned] = s;
		printf("plan %d is voters %x\n", planned, s)
	}
}

inline hearReport(e) {
	d_step {
		e <= entries && (former != 0 || constant != plan[planned]) && FULFILS(e);
		printf("the atlas hears a report of entry %d\n", e);
#ifdef BREAK_GROUPS_WORD
		dropped = dropped | former;
#endif
		former = 0;
		constant = plan[planned]
	}
}

#define MY_PLAN plan[entry[me.last].atlasPlan]
#define MY_FORMER entry[me.last].atlasFormer

inline proposePlan(s) {
	d_step {
		IDLE && plans < PLANS && s < BIT(N) && SIZE(s) >= FEWEST && SIZE(s) <= MOST && s != MY_PLAN;
		plans++;
		plan[plans] = s;
		printf("plan %d is voters %x\n", plans, s);
		propose(entry[me.last].config);
#ifdef BREAK_FORMER
		MY_FORMER = 0;
#endif
		MY_FORMER = (MY_PLAN | MY_FORMER) & ~s;
		entry[me.last].atlasPlan = plans
	}
}

#ifdef BREAK_OWN_MEMBERS /* the former voters are forgotten once the planned ones vote, if only in one half */
#define CARRIED_OUT (NOW.voters == MY_PLAN)
#else
#define CARRIED_OUT (NOW.voters == MY_PLAN && STEADY(me.last))
#endif

inline forgetFormer() {
	d_step {
		IDLE && MY_FORMER != 0 && CARRIED_OUT;
		propose(entry[me.last].config);
		MY_FORMER = 0
	}
}

#define EIGHT(step, n) \
	:: step(n) :: step((n + 1)) :: step((n + 2)) :: step((n + 3)) \
	:: step((n + 4)) :: step((n + 5)) :: step((n + 6)) :: step((n + 7))
#define ANY_ENTRY(step) if EIGHT(step, 0) EIGHT(step, 8) fi
#define ANY_SET(step) if EIGHT(step, 0) EIGHT(step, 8) EIGHT(step, 16) EIGHT(step, 24) fi

proctype Run() {
end:
	do
	:: reconfigure(0) :: reconfigure(1) :: reconfigure(2) :: reconfigure(3)
	:: settle()
#ifdef OWN_PLANS
	:: ANY_SET(proposePlan)
	:: forgetFormer()
#endif
	:: ANY_ENTRY(append)
	:: ANY_ENTRY(restore)
	:: standIn(2) :: standIn(3) :: standIn(4)
	:: vote(0) :: vote(1) :: vote(2) :: vote(3) :: vote(4)
	:: win()
	:: ANY_ENTRY(erase)
	od
}

init {
	atomic {
		plan[0] = BIT(FIRST) - 1;
#ifndef OWN_PLANS
		constant = plan[0];
#endif
		entry[0].term = 1;
		entry[0].log = BIT(0);
		entry[0].committed = true;
		entry[0].voters = plan[0];
		replica[0].leads = true;
		d_step {
			for (i : 0 .. FIRST - 1) {
				replica[i].term = 1
			}
		}
		do
		:: _nr_pr <= N -> run Run()
		:: else -> break
		od
	}
	do
#ifndef OWN_PLANS
	:: ANY_SET(assign)
	:: ANY_ENTRY(hearReport)
#endif
	:: d_step { check() }
	od
}
