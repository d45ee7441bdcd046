package scenario

import (
	"bufio"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"promisecheck/load"
	"promisecheck/record"
	"promisecheck/rig"
)

// surge is a crowd at some proxies, whose operations all join the record.
type surge struct {
	*cluster
	at                       []*rig.Proxy
	served, refused, sentOff atomic.Int64
	mu                       sync.Mutex
	doubtful                 []*record.Op
}

// shop sends one operation. Most that are refused are never sent again, since a retry would hide an effect.
func (s *surge) shop(client int) {
	at := s.at[client%len(s.at)]
	tab := func() string { return fmt.Sprintf("tab/%d@%s", rand.IntN(400), at.Region) }
	op, timeout, headers := addOne(tab()), load.Timeout, []string(nil)
	switch n := rand.IntN(10); {
	case n < 2:
		op = load.Get(tab())
	case n < 4:
		op = load.Put(tab(), 1)
	case n < 6:
		op = load.Call("buy", 1, []string{tab()}) // of high priority
	}
	if rand.IntN(4) == 0 {
		timeout = 100*time.Millisecond + rand.N(400*time.Millisecond)
	}
	if rand.IntN(3) == 0 {
		headers = []string{load.LastResort}
	}
	var copies sync.WaitGroup
	defer copies.Wait()
	if op.ID != "" && rand.IntN(20) == 0 {
		copies.Go(func() { s.note(op, s.Try(op, rig.Any(s.Members()), load.Timeout)) })
	}
	reply := s.Try(op, at, timeout, headers...)
	if s.note(op, reply); reply.Final() {
		s.served.Add(1)
		return
	}
	s.Sleep(100*time.Millisecond + rand.N(400*time.Millisecond))
	if op.ID != "" && rand.IntN(4) == 0 {
		s.note(op, s.Try(op, at, load.Timeout, headers...))
	}
}

func (s *surge) note(op *record.Op, reply rig.Reply) {
	switch {
	case reply.AtGate():
		s.refused.Add(1)
	case reply.Diverted():
		s.sentOff.Add(1)
	case op.ID != "" && reply.Outcome() == record.Unknown:
		s.mu.Lock()
		defer s.mu.Unlock()
		s.doubtful = append(s.doubtful, op)
	}
}

// gateAmidFaults has a crowd fill two starved proxies, of which one has a neighbour, while those and others fail.
func gateAmidFaults(r *Run) {
	const clients, enough = 3000, 200
	c := r.start(size(4, 2))
	alone, paired := c.Add("virginia"), c.In("tokyo")[0]
	c.startAll(alone)
	c.mustSettle()
	c.startLoad(60)
	c.blameFromNow("LOAD-1 LOAD-7 LOAD-10")
	s := &surge{cluster: c, at: []*rig.Proxy{alone, paired}}
	prompt := func() *waits {
		w := &waits{}
		c.arrivals(20, time.Second, func(n int) {
			at := s.at[n%len(s.at)]
			reply := c.Try(addOne("tab/0@"+at.Region), at, load.Timeout, load.LastResort)
			w.add(reply.Final(), reply.Took)
		})
		return w
	}
	prompt()
	before := prompt()

	stops := []func(){alone.Starve(0.06), paired.Starve(0.06)}
	for client := range clients {
		stops = append(stops, c.meanwhile(time.Millisecond, func() { s.shop(client) }))
	}
	calm := sync.OnceFunc(func() { load.Each(stops, len(stops), func(stop func()) { stop() }) })
	defer calm()
	full := func(before string) {
		refused := s.refused.Load()
		r.need(r.until(patience, func() bool { return s.refused.Load() > refused+enough }), "the gates refuse too few before %s", before)
	}
	full("any fault")
	for range 3 {
		served := s.served.Load()
		r.sleep(2 * time.Second)
		r.Check("LOAD-9", s.served.Load() > served+enough, "in 2 s of a surge, two full proxies served %d", s.served.Load()-served)
		code, said := c.Command(alone, "token", "list")
		r.Check("LOAD-11", code == 0, "at a full proxy, an operator's command exits with %d: %s", code, said)
	}
	for _, f := range []struct {
		name   string
		target *rig.Proxy
	}{{"kill", c.In("tokyo")[1]}, {"pause", c.In("frankfurt")[0]}, {"cut", paired}, {"kill", alone}} {
		full(f.name)
		ended := c.Record.Begin(f.name, f.target.Name)
		mend := c.begin(f.name, f.target)
		r.sleep(3 * time.Second)
		mend()
		ended()
		r.sleep(3 * time.Second) // a voter that has restarted is unsure for a while
	}
	full("the end")
	calm()
	r.Logf("%d served, %d refused at the gates, %d diverted, %d in doubt", s.served.Load(), s.refused.Load(), s.sentOff.Load(), len(s.doubtful))
	r.need(s.sentOff.Load() > enough, "only %d were diverted", s.sentOff.Load())
	var after *waits
	r.Check("LOAD-9", r.until(5*time.Second, func() bool {
		after = prompt()
		return after.failed == 0 && after.median() < 2*before.median()+100*time.Millisecond
	}), "5 s after a surge: %v. Before it: %v", after, before)
	load.Each(s.doubtful, 256, func(op *record.Op) { c.Insist(op, patience) })
	c.becomesWhole("a surge")
	c.mustFinish()
}

// begin starts a fault of one proxy: "kill", "pause" or "cut".
func (c *cluster) begin(fault string, p *rig.Proxy) (mend func()) {
	switch fault {
	case "kill":
		rig.Kill(p)
		return func() { c.startAll(p) }
	case "pause":
		p.Pause()
		return p.Resume
	}
	return c.Sever(p)
}

// newcomers has thousands make their TLS connections in one moment, beside a client that has hers already.
func newcomers(r *Run) {
	const crowd = 4000
	o := size(3, 1)
	o.TLS = true
	c := r.start(o)
	p := c.first()
	c.write(seat, 1, p)
	reads := func(w *waits) (stop func()) {
		return c.meanwhile(10*time.Millisecond, func() {
			reply := c.Try(load.Get(seat), p, load.Timeout)
			w.add(reply.Final(), reply.Took)
		})
	}
	var calm, beside, arrivals waits
	stop := reads(&calm)
	r.sleep(2 * time.Second)
	stop()
	stop = reads(&beside)
	load.Each(make([]int, crowd), crowd, func(int) {
		began, status := time.Now(), 0
		if conn, err := p.DialWithin(patience); err == nil {
			defer conn.Close()
			_ = conn.SetDeadline(time.Now().Add(patience))
			_, _ = io.WriteString(conn, p.Head(load.Request(load.Get(seat))))
			reply, _ := rig.ReadReply(bufio.NewReader(conn))
			status = reply.Status
		}
		arrivals.add(status != 0, time.Since(began))
	})
	stop()
	r.Logf("newcomers: %v; an open connection: %v; before: %v", &arrivals, &beside, &calm)
	r.Check("LOAD-8", arrivals.failed == 0, "of a rush of new connections: %v", &arrivals)
	r.Check("LOAD-8", beside.failed == 0 && beside.median() < calm.median()+50*time.Millisecond, "beside a rush of new connections, reads on an open one: %v. Before it: %v", &beside, &calm)
}
