package replica

import (
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

// paced returns the pacer of leader 1 of five. Followers 2 to 5 are 10, 20, 30 and 40 ms away,
// and each has just been sent entry 1. The map counts the entries in the last message to each.
func paced() (*pacer, map[object.ProxyID]int) {
	sent := map[object.ProxyID]int{}
	p := newPacer(&Host{Self: 1, Now: time.Minute, Send: func(to object.ProxyID, m *Message) { sent[to] = len(m.Entries) }})
	for id := object.ProxyID(2); id <= 5; id++ {
		p.sample(id, time.Duration(id-1)*10*time.Millisecond)
	}
	p.plan([]object.ProxyID{5, 4, 3, 2}, 2)
	appendTo(&p, 1)
	p.noteCommitted(1)
	clear(sent)
	return &p, sent
}

var followers = []object.ProxyID{2, 3, 4, 5}

func appendTo(p *pacer, index uint64) {
	p.noteSent(index)
	for _, id := range followers {
		p.send(id, &Message{Index: index - 1, Entries: []Entry{{Index: index}}})
	}
}

func TestOnlyTheFastestQuorumGetsEachEntryAtOnce(t *testing.T) {
	p, sent := paced()
	appendTo(p, 2)
	appendTo(p, 3)
	p.noteCommitted(3)
	p.sendDue(followers)
	if len(sent) != 2 || sent[2] != 1 || sent[3] != 1 {
		t.Errorf("at first, the entries sent were %v", sent)
	}
	p.host.Now += batchEvery
	p.sendDue(followers)
	if sent[4] != 2 || sent[5] != 2 {
		t.Errorf("in the batches, the entries sent were %v", sent)
	}
}

func TestTheReplicaThatACommitWaitsForSyncsAtOnce(t *testing.T) {
	p, _ := paced()
	if fast, slowest := p.syncDelay(p.of(2)), p.syncDelay(p.of(3)); fast == 0 || slowest != 0 {
		t.Errorf("the quorum may put off its syncs for %v and %v", fast, slowest)
	}
}

func TestAnOverdueCommitEndsAllDelays(t *testing.T) {
	p, sent := paced()
	appendTo(p, 2)
	p.host.Now += p.usual + overdue
	late := p.noteCommitted(1)
	p.sendDue(followers)
	if !late || len(sent) != 4 || p.syncDelay(p.of(5)) != 0 {
		t.Errorf("late is %v, the entries sent were %v, and a sync may wait %v", late, sent, p.syncDelay(p.of(5)))
	}
}

func TestALeaderHurriesForLongerTheLaterACommitWas(t *testing.T) {
	const later = 20 * time.Millisecond
	for excess, hurries := range map[time.Duration]bool{time.Millisecond: false, 10 * time.Millisecond: true} {
		p, _ := paced()
		appendTo(p, 2)
		p.host.Now += p.usual + overdue
		p.noteCommitted(1)
		p.host.Now += excess
		p.noteCommitted(2)
		p.host.Now += later
		if p.active() == hurries {
			t.Errorf("%v after a commit that was %v overdue, hurrying is %v", later, excess, !p.active())
		}
	}
}
