/*
 * A shelf whose majority is cut off and recovered, while machines freeze with all their clocks.
 *
 * Nine proxies: three vote in the shelf, three in a neighbouring one, and three in neither. The holder serves
 * on a permit, which it gets from its own voters, from the neighbour, from the atlas's leader or from most
 * proxies. A recovery ends all four, waits a permit's length, and revives the objects. A client's clock is
 * right, or it sends no date. Its origin leads the neighbour, and gives out an answer only if the request was
 * sent before the permit's end, or once it has a proof from after the request.
 *
 * With -DREVOCATION the news is a revoked token instead, and "revived" stands for "confirmed".
 *
 * Checked:
 *   - A request that is sent after the revival gets no answer from the old shelf.
 *   - Nor does one that only reads the atlas get an answer from before it.
 *   - While no clock stands still, the old shelf does not even serve after the revival.
 *
 * What is abstracted:
 *   - Proxies differ only in where they vote, so the model counts those that have the news. Leaders get it last.
 *   - A question is answered at once by all that lack the news. A late answer counts from the question too,
 *     so it could only give less. Any question may go unasked, which stands for cuts and for frozen voters.
 *   - Leaders do not change. A new one begins without a permit, and a deposed one fails the quorum's echo.
 *   - A group's wall clock is its leader's. Clocks that run have one rate, and an operator may put one right.
 *   - The atlas's own group is not recovered, and nobody says --assume-stopped.
 */

#ifndef PERMIT
#define PERMIT 2
#endif
#ifndef END
#define END 4      /* the last moment */
#endif

#define SHELF 0
#define NEIGHBOUR 1
#define NEVER 0    /* time begins at 1 */

byte now = 1;
byte mono[2] = 1, wall[2] = 1;  /* of the two leaders */
bit stood;                      /* some clock has stood still */

bit declared;                   /* the atlas has the news */
bit bothLost;                   /* it is of the neighbour's loss too */
byte informed[2];               /* voters that have saved it, and so are frozen if their shelf is lost */
byte othersInformed;
bit logged[2];                  /* the shelf has committed the fence, or the revocation */
byte fencedAt;
bit revived;

byte heard[2];                  /* when all voters last answered, by their leader's monotonic clock */
byte agreed;                    /* when most proxies did, by the holder's */
byte until, ends;               /* the permit, by the holder's monotonic clock and on the wall */
bit oldProof;                   /* the origin has had a proof at some time */

#define mostInformed (informed[SHELF] + informed[NEIGHBOUR] + othersInformed >= 5)
#define leaderInformed(s) (informed[s] == 3)
#ifdef REVOCATION
#define lost(s) false
#else
#define lost(s) (s == SHELF || bothLost)
#endif
#define allEcho(s) (!lost(s) || informed[s] == 0)
#define quorumEchoes(s) (!lost(s) || informed[s] <= 1)

/* Each part of the fence can be left out. */
#ifdef BREAK_FREEZE        /* no voter of a lost shelf need be frozen */
#define stopped(s) true
#else
#define stopped(s) (informed[s] > 0)
#endif
#ifdef BREAK_LOG           /* live shelves need not log the news */
#define told(s) true
#else
#define told(s) logged[s]
#endif
#ifdef BREAK_MOST          /* most proxies need not have it */
#define spread true
#else
#define spread mostInformed
#endif
#ifdef BREAK_WAIT          /* the recovery waits a moment too little */
#define WAIT (PERMIT - 1)
#else
#define WAIT PERMIT
#endif
#define reached(s) (lost(s) && stopped(s) || !lost(s) && told(s))

#ifdef BREAK_ATTEST_ALL   /* a quorum of the origin's shelf will do for a proof */
#define attestorEchoes quorumEchoes(NEIGHBOUR)
#else
#define attestorEchoes allEcho(NEIGHBOUR)
#endif
#ifdef BREAK_ATTEST_LOG   /* the origin does not compare its atlas with its shelf's log */
#define attestorAgrees true
#else
#define attestorAgrees (!logged[NEIGHBOUR])
#endif
#define freshProof (attestorEchoes && attestorAgrees || !mostInformed)
#ifdef BREAK_FRESH         /* a proof from before the request will do */
#define proof (freshProof || oldProof)
#else
#define proof freshProof
#endif

#ifdef BREAK_DATE          /* a dated request is answered without a look at the permit's end */
#define covered true
#else
#define covered (now < ends)
#endif

inline extend(newUntil, newEnds) {
	if
	:: newUntil >= until -> until = newUntil; ends = newEnds
	:: else
	fi
}

/* The holder converts time that it has earned itself. */
inline earn(at) { extend(at + PERMIT, wall[SHELF] + at + PERMIT - mono[SHELF]) }

inline advance(s) { mono[s]++; wall[s]++ }

inline advanceOrStand(s) {
	if
	:: advance(s)
	:: stood = 1
	fi
}

inline putRight(s) {
	wall[s] = now;
#ifndef BREAK_STEADY       /* a jump of the wall clock voids nothing */
	heard[s] = NEVER;
	if
	:: s == SHELF -> agreed = NEVER; until = NEVER; ends = NEVER
	:: else
	fi
#endif
}

#define left (heard[NEIGHBOUR] + PERMIT - mono[NEIGHBOUR])
#ifdef BREAK_PASS_END      /* the holder works out the end of a granted permit by its own clocks */
#define grantEnds (wall[SHELF] + left)
#else
#define grantEnds (wall[NEIGHBOUR] + left)
#endif

#define serves (mono[SHELF] < until && quorumEchoes(SHELF))
#define originUnaware (!leaderInformed(NEIGHBOUR))

active proctype cluster() {
end:	do
	:: atomic { now < END -> now++; advanceOrStand(SHELF); advanceOrStand(NEIGHBOUR) }
	:: d_step { wall[SHELF] < now -> putRight(SHELF) }
	:: d_step { wall[NEIGHBOUR] < now -> putRight(NEIGHBOUR) }

	/* The news, and how it spreads. */
	:: !declared -> declared = 1
#ifndef REVOCATION
	:: d_step { !declared -> declared = 1; bothLost = 1 }
#endif
	:: d_step { declared && informed[SHELF] < 3 -> informed[SHELF]++ }
	:: d_step { declared && informed[NEIGHBOUR] < 3 -> informed[NEIGHBOUR]++ }
	:: d_step { declared && othersInformed < 3 -> othersInformed++ }
	:: d_step { !lost(SHELF) && informed[SHELF] > 0 -> logged[SHELF] = 1 }
	:: d_step { !lost(NEIGHBOUR) && informed[NEIGHBOUR] > 0 -> logged[NEIGHBOUR] = 1 }
	:: d_step { declared && fencedAt == NEVER && reached(SHELF) && reached(NEIGHBOUR) && spread -> fencedAt = now }
	:: d_step { fencedAt != NEVER && now >= fencedAt + WAIT -> revived = 1 }

	/* The four sources of a permit. */
	:: d_step { allEcho(SHELF) -> heard[SHELF] = mono[SHELF] }
	:: d_step { heard[SHELF] != NEVER && heard[SHELF] + PERMIT > mono[SHELF] -> earn(heard[SHELF]) }
	:: d_step { allEcho(NEIGHBOUR) -> heard[NEIGHBOUR] = mono[NEIGHBOUR] }
	:: d_step {
		heard[NEIGHBOUR] != NEVER && left > 0 && quorumEchoes(NEIGHBOUR) && !logged[NEIGHBOUR] && originUnaware ->
		extend(mono[SHELF] + left, grantEnds)
	}
	:: d_step { !declared -> extend(mono[SHELF] + PERMIT, now + PERMIT) }
	:: d_step { !mostInformed -> agreed = mono[SHELF] }
	:: d_step { agreed != NEVER && agreed + PERMIT > mono[SHELF] -> earn(agreed) }

	/* Requests. Only those after the revival matter, and a later step of one could only find less. */
	:: d_step { freshProof -> oldProof = 1 }
	:: d_step { revived && originUnaware -> assert(!proof) }
#ifdef REVOCATION
	:: d_step { revived && originUnaware && serves -> assert(logged[SHELF]) } /* and so turns the request back */
#else
	:: d_step { revived && originUnaware && serves -> assert(!covered) }
	:: d_step { revived && !stood -> assert(!serves) }
#endif
	od
}
