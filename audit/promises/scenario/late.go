package scenario

import (
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
	"time"

	"promisecheck/load"
	"promisecheck/rig"
)

// heldUp runs a command whose questions are answered, and whose order is held up on its way. The operator gives up waiting.
// In the control the order never arrives.
func (c *cluster) heldUp(via *rig.Proxy, args ...string) (arrive func() rig.Reply) {
	held := make(chan func() rig.Reply, 1)
	front := c.run.front(via, func(request rig.Request, pass func() rig.Reply) rig.Reply {
		if request.Method == "GET" {
			return pass()
		}
		select {
		case held <- pass:
		default:
		}
		return rig.Reply{}
	})
	code, said := c.CommandFor(3*time.Second, via, append(args, "--url", front.URL, "--timeout", "14s")...)
	c.run.need(len(held) == 1 && code != 0, "fletch %v exits with %d: %s", args, code, said)
	if c.run.Control {
		return func() rig.Reply { return rig.Reply{} }
	}
	return <-held
}

// lateRemoval is bug 209. Orders against a proxy arrive once another has its name.
func lateRemoval(r *Run) {
	c := r.start(size(3, 3))
	c.spread(2)
	old := c.In("tokyo")[2]
	orders := []func() rig.Reply{c.heldUp(c.first(), "remove", old.Name, "--force"), c.heldUp(c.first(), "leave", old.Name)}
	rig.Kill(old)
	old.Forget()
	code, said := c.Command(c.first(), "remove", old.Name, "--force")
	r.need(code == 0, "the second removal: %s", said)
	successor := c.AddNamed(old.Name, old.Region)
	c.startAll(successor)
	successor.MayExit()
	r.sleep(2 * time.Second)
	c.mustSettle()
	for _, arrive := range orders {
		reply := arrive()
		r.need(r.Check("OPS-1", reply.Status != 200 && !successor.AwaitExit(2*time.Second), "an order from before %s joined gets %v", successor, reply), "it was put out")
	}
}

// cutOffFirst is bug 222. Some time into a cut, a proxy joins and is told to leave, with one that is cut off first in the list.
// The control cuts nothing.
func cutOffFirst(after time.Duration) func(*Run) {
	return func(r *Run) {
		c := r.start(size(3, 3))
		status := c.status()
		others := rig.Without(c.Members(), c.Named(status.AtlasVoters...)...)
		apart, via := others[0], others[1]
		if !r.Control {
			c.Cut(apart)
		}
		r.sleep(after)
		newcomer := c.Add("osaka")
		newcomer.Seed = via
		c.startAll(newcomer)
		newcomer.MayExit()
		r.need(r.until(patience, func() bool { return newcomer.Do("GET", "/readyz", "").Status == 200 }), "%s did not join", newcomer)
		code, said := c.Command(via, "leave", newcomer.Name, "--url", apart.URL()+","+via.URL())
		r.Check("CLIENT-3", code == 0, "with its first proxy cut off, fletch leave exits with %d: %s", code, said)
	}
}

// lateConfirmation is bug 208. A truthful confirm-disk arrives once its proxy has restarted on an old disk.
func lateConfirmation(r *Run) {
	c := r.start(size(3, 2))
	c.write(seat, 0)
	c.blameFromNow("BRIEF-2")
	p := c.holder(seat)
	r.must(p.CopyDisk())
	arrive := c.heldUp(p, "confirm-disk", p.Name)
	c.write(seat, 1)
	rig.Kill(p)
	r.must(p.RollBack())
	c.startAll(p)
	r.need(r.until(patience, func() bool { return p.Do("GET", "/v1/tokens", "").Status == 200 }), "%s did not return", p)
	reply := arrive()
	r.Check("BRIEF-2", reply.Status != 200, "an old disk takes the confirmation of an earlier run: %v", reply)
	c.mustFinish()
}

// lateRecovery is bug 226. A recover-atlas arrives when those whom it gives up have returned, and are paused once more.
func lateRecovery(r *Run) {
	c := r.start(size(5, 2))
	c.spread(2)
	c.blameFromNow("OPS-8")
	away := c.atlasMajority()
	each := func(f func(*rig.Proxy)) { load.Each(away, len(away), f) }
	each((*rig.Proxy).MayExit)
	each((*rig.Proxy).Pause)
	r.sleep(4 * time.Second)
	arrive := c.heldUp(c.Awake()[0], "recover-atlas", "--assume-stopped", strings.Join(rig.Names(away), ","))
	each((*rig.Proxy).Resume)
	c.mustSettle()
	each((*rig.Proxy).Pause)
	r.sleep(4 * time.Second)
	reply := arrive()
	each((*rig.Proxy).Resume)
	r.sleep(5 * time.Second)
	left := rig.Where(away, (*rig.Proxy).Running)
	r.Check("OPS-8", reply.Status != 200 && len(left) == len(away), "a recovery of an earlier outage gets %v, and of %v there remain %v", reply, away, left)
	c.mustFinish()
}

// fullSetup has bugs 212, 215 and 221: a rollback to the oldest version is repeated, and commands overlap at the setup's limits.
func fullSetup(r *Run) {
	c := r.start(size(3, 2))
	for n := 1; n <= 6; n++ {
		c.deploy("tariff", fmt.Sprintf(editionSource, n))
	}
	id := withID(load.NewID())
	first := c.first().Do("POST", "/v1/procedures/tariff/rollback?to=1", "", id)
	r.need(first.Status == 200, "the rollback to the oldest version: %v", first)
	for _, p := range c.Members() {
		r.expect("PROC-2", "the repeat of a rollback", p.Do("POST", "/v1/procedures/tariff/rollback?to=1", "", id), 200, `"version":7`)
	}

	load.Each(rand.Perm(44), 44, func(n int) {
		source := fmt.Sprintf(editionSource, n) + strings.Repeat("# "+strings.Repeat("x", 97)+"\n", 2450)
		rig.Any(c.Members()).Ask(rig.Request{Method: "PUT", Path: fmt.Sprint("/v1/procedures/large", n), Body: source, Patience: patience})
	})
	c.mustSettle()
	code, said := c.Command(c.first(), "backup", r.scratch("backup"))
	r.Check("BACKUP-4", code == 0, "after many large deploys at once, fletch backup exits with %d: %s", code, said)
	c.fillSetup()
	code, said = c.Command(nil, "token", "recover", "spare", "--data", c.first().Data, "--json")
	var spare struct{ Secret string }
	r.need(r.Check("AUTH-8", code == 0, "with a full setup, fletch token recover exits with %d: %s", code, said), "there is no second admin")
	r.must(json.NewDecoder(strings.NewReader(said)).Decode(&spare))

	admins := map[string]string{"admin": c.Token, "spare": spare.Secret}
	load.Each([]string{"admin", "spare"}, 2, func(name string) { as(rig.Any(c.Members()), admins[name], "DELETE", "/v1/tokens/"+name, "") })
	r.sleep(2 * time.Second)
	valid := 0
	for _, token := range admins {
		if as(c.first(), token, "GET", "/v1/tokens", "").Status == 200 {
			valid++
		}
	}
	r.need(valid < 2, "neither token was revoked")
	r.Check("AUTH-10", valid == 1, "two revocations at once have left no admin token")
}

// askAgain is bug 216. A removal cannot be confirmed while a shelf is stranded, and is refused once half of the proxies are silent.
// To ask again must not make it seem confirmed.
func askAgain(r *Run) {
	c, login := r.start(size(5, 3)), r.startIssuer()
	c.admin("PUT", "/v1/issuers/login", login.spec())
	_, on := c.byShelf(c.spread(1))
	status := c.steadyStatus()
	_, three := c.loneMajority(status, on, func(rig.Shelf, []*rig.Proxy) bool { return true })
	via := rig.Without(c.Named(status.AtlasVoters...), three...)[0]
	askTwice := func(command string, want int) {
		args := append(strings.Fields(command), "--timeout", "8s")
		code, said := c.Command(via, args...)
		r.need(code == want, "fletch %s exits with %d: %s", command, code, said)
		code, said = c.Command(via, args...)
		r.Check("CLIENT-2", code == want && !strings.Contains(said, "now confirmed"), "fletch %s, which is not confirmed, exits with %d when asked again: %s", command, code, said)
	}
	for _, p := range three {
		p.Pause()
	}
	r.sleep(5 * time.Second)
	askTwice("issuer remove login", 3)
	askTwice("issuer remove login --if-exists", 3)
	for _, p := range rig.Without(c.Awake(), via)[:7] {
		p.Pause()
	}
	r.sleep(5 * time.Second)
	askTwice("endpoint remove sink", 1)
}

// restoreLostRegion is bug 217. The keys name a region whose only proxy died as it joined the new cluster.
func restoreLostRegion(r *Run) {
	const key = "seat@frankfurt"
	old, dir := r.start(size(4, 1)), r.scratch("backup")
	old.write(key, 7)
	code, said := old.Command(old.first(), "backup", dir)
	r.need(code == 0, "%s", said)
	old.close()

	c := r.startEmpty(size(3, 2))
	p := c.Add("frankfurt")
	c.startAll(p)
	for end := time.Now().Add(patience); !strings.Contains(c.first().Send(rig.Request{Path: "/v1/status?local=true"}).Body, p.Name); r.sleep(5 * time.Millisecond) {
		r.need(time.Now().Before(end), "%s did not join", p)
	}
	rig.Kill(p)
	p.Forget()
	c.admin("POST", "/v1/proxies/"+p.Name+"/remove?force=true", "")
	code, said = c.CommandFor(recovery, c.first(), "restore", dir, "--no-endpoints")
	if r.Check("BACKUP-4", code == 0, "fletch restore exits with %d: %s", code, said) {
		r.expect("BACKUP-4", "the restored object", c.first().Do("GET", objects+key, ""), 200, `"n":7`)
	}
}

// trickle is bug 218. A watch's link carries 20 KB a second, and one key's large value holds up another's write.
func trickle(r *Run) {
	c := r.start(size(3, 1))
	c.write(seat, 0)
	link, err := net.Listen("tcp", "127.0.0.1:0")
	r.must(err)
	defer link.Close()
	go func() {
		for in, err := link.Accept(); err == nil; in, err = link.Accept() {
			go c.carrySlowly(in)
		}
	}()
	var shown string
	var watcher sync.WaitGroup
	r.cleanup(watcher.Wait)
	watcher.Go(func() {
		_, shown = c.CommandFor(8*time.Second, c.first(), "watch", seat, "large@osaka", "--json", "--url", "http://"+link.Addr().String())
	})
	r.sleep(2 * time.Second)
	c.admin("PUT", objects+"large@osaka", filler(250_000))
	r.sleep(300 * time.Millisecond)
	c.write(seat, 1)
	watcher.Wait()
	r.need(strings.Contains(shown, `"n":0`), "the watch did not begin: %s", shown)
	r.Check("CLIENT-4", strings.Contains(shown, `"stale"`) || strings.Contains(shown, `"n":1`), "5 s after a write, a watch on a slow link neither shows it nor says stale")
}

func (c *cluster) carrySlowly(in net.Conn) {
	defer in.Close()
	out, err := c.first().Dial()
	if err != nil {
		return
	}
	defer out.Close()
	go func() { _, _ = io.Copy(out, in) }()
	buffer := make([]byte, 1000)
	for n, err := out.Read(buffer); err == nil && c.Sleep(50*time.Millisecond); n, err = out.Read(buffer) {
		_, _ = in.Write(buffer[:n])
	}
}

// fillSetup deploys modules until none fits.
func (c *cluster) fillSetup() {
	for n, padding := 0, 200_000; padding > 0; n++ {
		c.run.need(n < 200, "the setup does not fill")
		if c.first().Do("PUT", fmt.Sprint("/v1/procedures/rest", n), "def f(objects, args):\n    pass\n#"+strings.Repeat("x", padding)).Status != 200 {
			padding /= 4
		}
	}
}
