package transport

import (
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/shell/clock"
)

// newTable is proxy 1's table. Proxies 1 and 2 are in Osaka, and 3 to 5 in São Paulo.
func newTable(states map[object.ProxyID]atlas.ProxyState, linked ...object.ProxyID) *peerTable {
	a := &atlas.Atlas{Regions: []atlas.Region{{Name: "osaka"}, {Name: "sao-paulo"}}}
	for i, region := range []atlas.RegionID{0, 0, 1, 1, 1} {
		id := object.ProxyID(i + 1)
		a.Proxies = append(a.Proxies, atlas.Proxy{ID: id, Region: region, State: states[id]})
	}
	table := newPeerTable(newBase(1, slog.New(slog.DiscardHandler)))
	table.setAtlas(a)
	for _, id := range linked {
		p := table.peer(id)
		p.conn = &conn{peer: p, socket: &socket{}}
	}
	return table
}

// recorder is an output that keeps the sizes of its batches.
type recorder struct{ sizes []int }

func (r *recorder) lag(*peer) time.Duration { return 0 }

func (r *recorder) write(c *conn, size int) {
	r.sizes = append(r.sizes, size)
	c.out.discard(size)
}

func TestOnlyAProxyThatIsUpIsChosenAsRelay(t *testing.T) {
	for state, want := range map[atlas.ProxyState]object.ProxyID{atlas.Up: 3, atlas.Down: 4, atlas.Absent: 4, atlas.Leaving: 4, atlas.Removed: 4} {
		table := newTable(map[object.ProxyID]atlas.ProxyState{3: state})
		if got := table.chooseRelay(&table.regions[1], table.now()); got.id != want {
			t.Errorf("with proxy 3 %v, the relay is %d, want %d", state, got.id, want)
		}
	}
}

func TestAFrameFromANeighbourIsNotPassedToANeighbour(t *testing.T) {
	table := newTable(nil, 2)
	neighbour, target := table.peer(2), table.peer(5)
	if table.guess(target, nil) != neighbour.conn {
		t.Error("this proxy's own frame does not go through its neighbour")
	}
	if table.guess(target, neighbour) != nil {
		t.Error("the neighbour's frame could loop")
	}
}

func TestALinkIsNotUsedWhenItIsAboutToBeEnded(t *testing.T) {
	table := newTable(nil, 3, 4)
	l := &Links{table: table}
	relay, former := table.peer(3), table.peer(4)
	table.regions[1].relay = relay
	former.direct = false
	l.tend(former.conn, former.conn.heard+unwantedAfter-deadAfter)
	if c, _ := (&sender{table: table}).route(former, nil, table.now()); c != relay.conn {
		t.Error("a frame could be on its way when the other end hangs up")
	}
}

func TestOnlyABusyLinkToAnotherRegionLingers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table, out := newTable(nil, 3), &recorder{}
		s := &sender{base: table.base, table: table, output: out}
		written := func(frames int) int {
			s.mu.Lock()
			defer s.mu.Unlock()
			for range frames {
				s.tryForward(frame{frameMessages, 2, 3, nil}, table.peer(2), s.now())
				s.flush()
			}
			return len(out.sizes)
		}
		time.Sleep(time.Second)
		if n := written(3); n != 1 {
			t.Errorf("%d batches left at once, want only the first", n)
		}
		time.Sleep(mostLinger)
		if n := written(0); n != 2 {
			t.Errorf("%d batches left in all, want the last two frames in one", n)
		}
	})
}

func TestACouriersMessagesDoNotLinger(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table, out := newTable(nil, 3), &recorder{}
		s := &sender{base: table.base, table: table, output: out}
		time.Sleep(time.Second)
		for range 3 {
			s.send(table.peer(3), &wire.Relay{})
			s.flush()
		}
		if n := len(out.sizes); n != 3 {
			t.Errorf("%d of 3 batches left at once", n)
		}
	})
}

// tape is an output that keeps its frames too.
type tape struct {
	recorder
	frames []frame
}

func (r *tape) write(c *conn, size int) {
	for rest := slices.Clone(c.out.peek(size)); len(rest) > 0; {
		var f frame
		f, rest, _ = cutFrame(rest)
		r.frames = append(r.frames, f)
	}
	r.recorder.write(c, size)
}

func TestAFullProxysPaceHoldsAtBothEndsOfALink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pace = mostLinger / 2
		newEnd := func() (*Links, *tape) {
			table, out := newTable(nil, 2), &tape{}
			return &Links{base: table.base, table: table, sender: &sender{base: table.base, table: table, output: out}}, out
		}
		// burst sends three urgent messages, and counts the batches that leave at once and after the pace.
		burst := func(l *Links, out *tape) (batches [2]int) {
			time.Sleep(time.Second)
			l.mu.Lock()
			*out = tape{}
			for range 3 {
				l.sender.send(l.table.peer(2), &wire.Relay{})
				l.sender.flush()
			}
			batches[0] = len(out.sizes)
			l.mu.Unlock()
			time.Sleep(pace)
			synctest.Wait()
			l.mu.Lock()
			defer l.mu.Unlock()
			batches[1] = len(out.sizes) - batches[0]
			return batches
		}
		full, fromFull := newEnd()
		other, fromOther := newEnd()
		for _, step := range []struct {
			pace time.Duration
			want [2]int
		}{{pace, [2]int{1, 1}}, {0, [2]int{3, 0}}} {
			full.SetPace(step.pace, 0)
			if got := burst(full, fromFull); got != step.want {
				t.Errorf("at a pace of %v, its own batches are %v", step.pace, got)
			}
			for _, f := range fromFull.frames {
				if f.kind == framePace {
					other.dispatch(other.table.peer(2).conn, f, other.now())
				}
			}
			if got := burst(other, fromOther); got != step.want {
				t.Errorf("at a pace of %v, its peer's batches are %v", step.pace, got)
			}
		}
		full.SetPace(pace, pace)
		if got := burst(full, fromFull); got != [2]int{3, 0} {
			t.Errorf("with rounds as far apart as the pace, the batches are %v", got)
		}
	})
}

func TestAMessageWithNoWayWaitsBrieflyForALink(t *testing.T) {
	for wait, wantDropped := range map[time.Duration]uint64{parkedLife / 2: 0, 2 * parkedLife: 1} {
		table := newTable(nil)
		s, target := &sender{base: table.base, table: table}, table.peer(2)
		s.send(target, &replica.Message{})
		target.conn = &conn{peer: target, socket: &socket{}}
		s.retryParked(s.parked.frames[0].since + wait)
		if queued := target.conn.out.size() > 0; s.counts.Dropped != wantDropped || queued != (wantDropped == 0) {
			t.Errorf("after %v: %d dropped, queued %v", wait, s.counts.Dropped, queued)
		}
	}
}

func TestTheEmulatorHoldsBackOnlyWhatLeavesTheRegion(t *testing.T) {
	table, out := newTable(nil, 2, 3), &recorder{}
	e := &emulator{base: table.base, table: table, next: out, alarm: must(clock.NewAlarm())}
	defer e.alarm.Close()
	e.refresh()
	for _, id := range []object.ProxyID{3, 2} {
		c := table.peer(id).conn
		c.out.frame(frame{body: make([]byte, id)})
		e.write(c, c.out.seal())
	}
	e.awaitDelayed()
	e.release()
	if want := []int{headerSize + 2, headerSize + 3}; !slices.Equal(out.sizes, want) {
		t.Errorf("the batches left as %v, want %v", out.sizes, want)
	}
}
