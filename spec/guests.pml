/*
 * Guest calls: internal/core/guest.
 *
 * A home has a cart, and a host has a block. Two calls each change both. The home may also write the cart by itself.
 * Each shelf has a committed state and its leader's draft. A failover throws the draft away, and the deposed home
 * may go on hearing replies. A message that has been sent may arrive at any later time, again and again, or never.
 *
 * With CUT both shelves log a backup's marker. With RETIRE the host retires, and with LOSS one shelf is recovered.
 * With OLD_HOME or OLD_HOST one goes back to a copy, unless a log or a client's proxy has a later mark (marks.pml says why not then).
 *
 * It checks that
 *   - a call runs once, on the cart's current value, and a client is told only of a call that has run;
 *   - the cart has the same calls as the block, or is pinned while the host keeps the reply that it lacks;
 *   - a backup and a recovery have each call in both objects or in neither.
 *
 * A party has one guest here. The model leaves out halts, couriers, time and the loss of a recovered shelf's last entries.
 */

#ifndef PARTIES
#define PARTIES 2
#endif
#ifndef FAILOVERS
#define FAILOVERS 1
#endif
#define N (PARTIES + 1)
#define DECLINED 1
#define RAN 2

typedef Home {
	byte value, calls;       /* the cart; calls has a bit for each receipt */
	byte lent, pinned, call; /* the last number, that of the party which is out, and its call */
	bit marked, due;         /* due: the part waits for the party that was out at the marker */
	byte part;
	bit fenced, late, sawLate /* late: it has committed since its disks were copied */
}

typedef Reply {
	byte kind, call, value;
	bit cut
}

typedef Host {
	byte calls, done;
	Reply kept[N];
	bit sealed, marked;
	byte part;
	bit fenced, late, sawLate
}

typedef Party {
	byte call, value;
	bit cut, late
}

Home home, homeDraft, homeCopy;
Host host, hostDraft, hostCopy;

Party party[N];  /* on their way */
Reply reply[N];
bit replyLate[N];
byte toldDone;
bit toldLate;

byte failovers, deposedNumber, deposedCall;
byte answered;
bit answeredLate, wrote, retired, copied, wentBack, twice;
byte i;

inline copyReply(to, from) {
	to.kind = from.kind; to.call = from.call; to.value = from.value; to.cut = from.cut
}

inline clearReply(r) {
	r.kind = 0; r.call = 0; r.value = 0; r.cut = 0
}

inline copyHome(to, from) {
	to.value = from.value; to.calls = from.calls; to.lent = from.lent; to.pinned = from.pinned; to.call = from.call;
	to.marked = from.marked; to.due = from.due; to.part = from.part;
	to.fenced = from.fenced; to.late = from.late; to.sawLate = from.sawLate
}

inline copyHost(to, from) {
	to.calls = from.calls; to.done = from.done; to.sealed = from.sealed; to.marked = from.marked; to.part = from.part;
	to.fenced = from.fenced; to.late = from.late; to.sawLate = from.sawLate;
	for (i : 1 .. PARTIES) { copyReply(to.kept[i], from.kept[i]) };
	i = 0
}

/* If the model takes no rule away, all replies of one number are the same. */
#define OWED (home.pinned && host.kept[home.pinned].kind == RAN -> host.kept[home.pinned].call : 0)

inline check() {
	assert(!twice);
#ifndef NO_WITNESS
	assert((answered & ~host.calls) == 0);
#endif
	assert(host.calls == (home.calls | OWED));
	assert(!OWED || host.kept[home.pinned].value == home.value + 1);
	assert(!(home.marked && !home.due && host.marked) || home.part == host.part)
}

inline markHome() {
	if
	:: !homeDraft.marked -> homeDraft.marked = 1; homeDraft.part = homeDraft.calls; homeDraft.due = homeDraft.pinned != 0
	:: else
	fi
}

inline markHost() {
	if
	:: !hostDraft.marked -> hostDraft.marked = 1; hostDraft.part = hostDraft.calls
	:: else
	fi
}

inline unpin() {
	homeDraft.pinned = 0; homeDraft.call = 0; homeDraft.due = 0
}

inline lend(c) {
	homeDraft.lent++; homeDraft.pinned = homeDraft.lent; homeDraft.call = c
}

#ifdef BREAK_RECEIPT /* The home does not search the cart's receipts. */
#define MAY_LEND(c) (!homeDraft.pinned && homeDraft.lent < PARTIES && !homeDraft.fenced)
#else
#define MAY_LEND(c) (!homeDraft.pinned && homeDraft.lent < PARTIES && !homeDraft.fenced && !(homeDraft.calls & c))
#endif

inline sendParty(from) {
	party[from.pinned].call = from.call; party[from.pinned].value = from.value;
	party[from.pinned].cut = from.marked; party[from.pinned].late = home.late
}

#ifdef BREAK_ONCE /* The host serves a number again once it has dropped the reply. */
#define FRESH(n) (!hostDraft.kept[n].kind)
#else
#define FRESH(n) (!hostDraft.kept[n].kind && n > hostDraft.done)
#endif

#ifdef BREAK_SEALED /* A sealed host still runs guests. */
#define HOSTS true
#else
#define HOSTS (!hostDraft.sealed)
#endif

#ifdef BREAK_HOST_FENCE /* A host serves a home that it has fenced. */
#define MAY_SERVE(n) (party[n].call && FRESH(n) && !retired)
#else
#define MAY_SERVE(n) (party[n].call && FRESH(n) && !retired && !hostDraft.fenced)
#endif

inline serve(n, how) {
#ifndef BREAK_PARTY_MARK /* The host does not log the mark of the home's commit. */
	hostDraft.sawLate = hostDraft.sawLate | party[n].late;
#endif
#ifndef BREAK_PARTY_CUT /* A party does not carry its home's marker. */
	if
	:: party[n].cut -> markHost()
	:: else
	fi;
#endif
	hostDraft.kept[n].kind = how; hostDraft.kept[n].cut = hostDraft.marked;
	if
	:: how == RAN ->
		twice = twice | ((hostDraft.calls & party[n].call) != 0);
		hostDraft.calls = hostDraft.calls | party[n].call;
		hostDraft.kept[n].call = party[n].call; hostDraft.kept[n].value = party[n].value + 1
	:: else
	fi
}

inline store(n) {
#ifndef BREAK_REPLY_MARK /* The home does not log the mark of the host's commit. */
	homeDraft.sawLate = homeDraft.sawLate | replyLate[n];
#endif
#ifndef BREAK_REPLY_CUT /* A reply does not carry its host's marker. */
	if
	:: reply[n].cut -> markHome()
	:: else
	fi;
#endif
	if
	:: reply[n].kind == RAN ->
		homeDraft.value = reply[n].value; homeDraft.calls = homeDraft.calls | homeDraft.call;
		answered = answered | homeDraft.call;
#ifndef BREAK_ANSWER_MARK /* The client's answer does not have the host's mark. */
		answeredLate = answeredLate | replyLate[n];
#endif
#ifndef BREAK_AMEND /* The home's part stays as it was at the marker. */
		homeDraft.part = (homeDraft.due && !reply[n].cut -> homeDraft.calls : homeDraft.part)
#endif
	:: else
	fi;
	unpin()
}

inline steps(n) {
	if
	:: d_step { MAY_SERVE(n) && HOSTS -> serve(n, RAN) }
	:: d_step { MAY_SERVE(n) -> serve(n, DECLINED) }
#ifdef BREAK_REPLY_COMMITTED /* A reply leaves before it has committed. */
	:: d_step { hostDraft.kept[n].kind -> copyReply(reply[n], hostDraft.kept[n]) }
#else
	:: d_step { host.kept[n].kind && !retired -> copyReply(reply[n], host.kept[n]); replyLate[n] = host.late }
#endif
	:: d_step { reply[n].kind && homeDraft.pinned == n && home.lent >= n && !homeDraft.fenced -> store(n); check() }
#ifdef BREAK_OWN_NUMBER /* A leader takes a reply for a number that it has not seen commit, and which a later leader has used. */
	:: d_step { reply[n].kind == RAN && deposedNumber == n -> answered = answered | deposedCall; check() }
#endif
	:: d_step {
		toldDone >= n && hostDraft.done == n - 1 && !retired && !hostDraft.fenced ->
		hostDraft.done = n; clearReply(hostDraft.kept[n]);
#ifndef BREAK_DONE_MARK /* The host drops a reply without logging the mark of the home's commit. */
		hostDraft.sawLate = hostDraft.sawLate | toldLate
#endif
	}
	fi
}

#define DONE(h) (h.pinned -> h.pinned - 1 : h.lent)

#ifdef BREAK_DRAINED /* A host retires while it keeps replies. */
#define DRAINED true
#else
#define DRAINED (!host.kept[1].kind && !host.kept[2].kind && !host.kept[PARTIES].kind)
#endif

/* What a recovery makes of the cart, from the home's log and the replies in the host's. */
#ifdef BREAK_REVIVE_REPLY /* It leaves the replies out. */
#define REVIVED home.calls
#else
#define REVIVED (home.calls | OWED)
#endif

/* With NO_WITNESS the client's proxy has lost its mark too. The call may then be lost, but only from both objects. */
#ifdef NO_WITNESS
#define WITNESSED false
#else
#define WITNESSED answeredLate
#endif

bit homeLost, hostLost;
byte revived;

inline forgetMessages() {
	for (i : 1 .. PARTIES) {
		party[i].call = 0; party[i].value = 0; party[i].cut = 0; party[i].late = 0;
		clearReply(reply[i]); replyLate[i] = 0
	};
	i = 0; toldDone = 0; toldLate = 0; wentBack = 1;
	copyHome(homeDraft, home); copyHost(hostDraft, host)
}

active proctype cluster() {
end:
	do
	:: d_step { MAY_LEND(1) -> lend(1) }
	:: d_step { MAY_LEND(2) -> lend(2) }
#ifdef BREAK_PIN /* The home writes a pinned cart. */
	:: d_step { !wrote -> wrote = 1; homeDraft.value++ }
#else
	:: d_step { !wrote && !homeDraft.pinned -> wrote = 1; homeDraft.value++ }
#endif
#ifdef BREAK_NO_TIMEOUT /* A pin times out. */
	:: d_step { homeDraft.pinned -> unpin() }
#endif
#ifdef BREAK_LEND_COMMITTED /* A party leaves before its number has committed. */
	:: d_step { homeDraft.pinned -> sendParty(homeDraft) }
#else
	:: d_step { home.pinned -> sendParty(home) }
#endif
#ifdef BREAK_DONE_COMMITTED /* The home says that it is done with a reply before that has committed. */
	:: d_step { DONE(homeDraft) > toldDone -> toldDone = DONE(homeDraft) }
#else
	:: d_step { DONE(home) > toldDone -> toldDone = DONE(home); toldLate = home.late }
#endif
	:: steps(1)
	:: steps(2)
#if PARTIES > 2
	:: steps(3)
#endif

	:: d_step { homeDraft.late = copied; copyHome(home, homeDraft); check() }
	:: d_step { !retired -> hostDraft.late = copied; copyHost(host, hostDraft); check() }
	:: d_step {
		failovers < FAILOVERS -> failovers++;
#ifdef BREAK_OWN_NUMBER
		deposedNumber = (homeDraft.pinned > home.lent -> homeDraft.pinned : 0); deposedCall = homeDraft.call;
#endif
		copyHome(homeDraft, home)
	}
	:: d_step { failovers < FAILOVERS -> failovers++; copyHost(hostDraft, host) }

#ifdef CUT
	:: d_step { !homeDraft.marked -> markHome() }
	:: d_step { !hostDraft.marked -> markHost() }
#ifdef REACH_AMENDED_PART
	:: home.due && !homeDraft.due && homeDraft.part != home.part -> assert(false)
#endif
#endif

#ifdef RETIRE
	:: d_step { !hostDraft.sealed -> hostDraft.sealed = 1 }
	:: d_step { host.sealed && DRAINED && !retired -> retired = 1; copyHost(host, hostDraft); check() } /* its last entries may yet commit */
	:: d_step { retired && homeDraft.pinned -> unpin() }
#endif

#ifdef LOSS
	:: d_step { !homeDraft.fenced && !hostDraft.fenced && !home.fenced && !host.fenced -> homeDraft.fenced = 1 }
	:: d_step { !homeDraft.fenced && !hostDraft.fenced && !home.fenced && !host.fenced -> hostDraft.fenced = 1 }
	:: d_step { home.fenced && !hostLost -> hostLost = 1; assert(REVIVED == host.calls) }
	:: d_step { host.fenced && !homeLost -> homeLost = 1; revived = REVIVED }
	:: homeLost -> assert(revived == host.calls)
#endif

#ifdef OLD_HOME
	:: d_step { !copied -> copied = 1; copyHome(homeCopy, home) }
	:: d_step { copied && !wentBack && !host.sawLate -> copyHome(home, homeCopy); forgetMessages(); check() }
#endif
#ifdef OLD_HOST
	:: d_step { !copied -> copied = 1; copyHost(hostCopy, host) }
	:: d_step { copied && !wentBack && !home.sawLate && !WITNESSED -> copyHost(host, hostCopy); forgetMessages(); check() }
#endif
	od
}
