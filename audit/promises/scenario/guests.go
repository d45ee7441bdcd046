package scenario

import (
	"crypto/rand"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"time"

	"promisecheck/load"
	"promisecheck/record"
	"promisecheck/rig"
)

const fairSource = `
def buy(objects, args):
    basket, event = objects
    before = basket.value or {"n": 0}
    basket.value = {"n": before["n"] + 1, "note": args or before.get("note")}
    event.value = {"n": event.value["n"] + 1}
    return basket.value
`

var guestsRun = regexp.MustCompile(`(?m)^fletch_guest_calls_total (\d+)`)

// guests counts the calls that have run as guests at the proxies that are awake, since those started.
// It also adds those that are new to the scenario's count, which lacks a proxy's last ones before a kill.
func (c *cluster) guests() (total int) {
	for _, p := range c.Awake() {
		if found := guestsRun.FindStringSubmatch(p.Send(rig.Request{Path: "/metrics", Patience: time.Second}).Body); found != nil {
			n, _ := strconv.Atoi(found[1])
			total += n
			if had, _ := c.guestsAt.Swap(p, n); had != nil && had.(int) <= n {
				n -= had.(int)
			}
			c.run.Reach("guest calls", n)
		}
	}
	return total
}

// guestsCome tells whether some more run within a time.
func (c *cluster) guestsCome(within time.Duration) bool {
	before := c.guests()
	return c.run.until(within, func() bool { return c.guests() > before+20 })
}

// swamp has ever more clients in Osaka make calls that read an object, until its shelf hosts guests. They go on through all faults.
func (c *cluster) swamp(key string) (stop func()) {
	c.Swamped.Store(true)
	c.deploy("press", "def press(objects, args):\n    pass\n")
	press := rig.Request{Method: "POST", Path: "/v1/call/press.press", Body: `{"write":["press@osaka"],"read":["` + key + `"]}`, Patience: load.Timeout}
	var stops []func()
	for !c.guestsCome(3 * time.Second) {
		c.run.need(len(stops) < 1000, "the holder of %s invites no guests", key)
		for range 200 {
			stops = append(stops, c.meanwhile(time.Millisecond, func() {
				if near := c.In("osaka"); len(near) == 0 || rig.Any(near).Send(press).Status != 200 {
					c.Sleep(100 * time.Millisecond)
				}
			}))
		}
	}
	c.run.Logf("guests come beside %d clients", len(stops))
	return sync.OnceFunc(func() { load.Each(stops, len(stops)+1, func(stop func()) { stop() }) })
}

// guestsAmidFaults has most of the load run as guests, with backups, while hosts and homes fail.
func guestsAmidFaults(r *Run) {
	c := r.start(size(4, 2))
	l, err := load.New(c.Client)
	r.must(err)
	c.load, l.Sale = l, 0.8
	l.Start(150)
	c.blameFromNow("GUEST-1")
	calm := c.swamp(l.Hot)
	defer calm()
	for i, name := range shuffled([]string{"kill", "pause", "cut one way, and slow a region", "old disk", "kill all", "leave, and join"}) {
		r.need(c.guestsCome(recovery), "no guests come before %q", name)
		target := c.holder(l.Hot)
		if i%2 == 1 {
			target = rig.Any(rig.Without(c.Members(), target))
		}
		dir, began := r.scratch(fmt.Sprint("backup-", i)), c.Record.Now()
		if code, said := c.Command(c.first(), "backup", dir); r.Check("GUEST-2", code == 0, "beside guests, fletch backup exits with %d: %s", code, said) {
			taken := record.Backup{Began: began, Ended: c.Record.Now(), Objects: r.readBackup(dir)}
			c.Record.Change(func() { c.Record.Backups = append(c.Record.Backups, taken) })
		}
		r.Logf("%s (%s), after %d guests", name, target, c.guests())
		ended := c.Record.Begin(name, target.Name)
		faultNamed(name).play(c, target)
		ended()
		c.becomesWhole(name)
	}
	calm()
	c.mustFinish()
}

// guestsOfHeirs has homes and hosts fail in turn, while replies between them are held up.
// So each time a new leader has to finish guests that it has not sent or run.
func guestsOfHeirs(r *Run) {
	c := r.start(size(4, 2))
	l, err := load.New(c.Client)
	r.must(err)
	c.load, l.Sale = l, 0.95
	l.Start(300)
	c.blameFromNow("GUEST-1")
	calm := c.swamp(l.Hot)
	defer calm()
	for i, name := range []string{"kill", "kill", "pause", "pause", "cut", "cut"} {
		r.need(c.guestsCome(recovery), "no guests come before %q", name)
		host := c.holder(l.Hot)
		home := rig.Any(rig.Without(c.Members(), c.In(host.Region)...))
		target, deliver := []*rig.Proxy{home, host}[i%2], c.Part(c.In(host.Region), []*rig.Proxy{home})
		r.sleep(150 * time.Millisecond)
		c.guests()
		ended := c.Record.Begin(name, target.Name)
		mend := c.begin(name, target)
		deliver()
		r.sleep(3 * time.Second)
		mend()
		ended()
		r.Logf("%s (%s), after %d guests", name, target, c.guests())
		c.becomesWhole(name)
	}
	calm()
	c.mustFinish()
}

// fair sells one event's tickets into baskets, and counts for each basket what its shopper was told.
// It is kept apart from the record, whose checker cannot follow a call of which a recovery has touched only some keys.
type fair struct {
	*cluster
	mu            sync.Mutex
	sold, inDoubt map[string]int
	stopShoppers  []func()
}

const event = "event@osaka"

func (c *cluster) openFair() *fair {
	c.deploy("fair", fairSource)
	c.admin("PUT", objects+event, `{"n":0}`)
	return &fair{cluster: c, sold: map[string]int{}, inDoubt: map[string]int{}}
}

// buy insists for a while, under one ID.
func (f *fair) buy(at *rig.Proxy, basket, note string) {
	var bought bool
	request := rig.Request{Method: "POST", Path: "/v1/call/fair.buy", Body: load.JSON(map[string]any{"write": []string{basket, event}, "args": note}),
		Headers: []string{withID(load.NewID()), "Fletch-Timeout: 2s"}, Patience: load.Timeout}
	for tries := 0; tries < 3 && !bought && (tries == 0 || f.Sleep(time.Second)); tries++ {
		bought, at = at.Send(request).Status == 200, rig.Any(f.Members())
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if bought {
		f.sold[basket]++
	} else {
		f.inDoubt[basket]++
	}
}

// shop has each of some baskets filled through one proxy, at a pace that leaves it at home.
func (f *fair) shop(at *rig.Proxy, baskets int) {
	for i := range baskets {
		basket := fmt.Sprintf("basket/%s/%d@%s", at.Name, i, at.Region)
		f.stopShoppers = append(f.stopShoppers, f.meanwhile(time.Duration(400+7*i)*time.Millisecond, func() { f.buy(at, basket, "") }))
	}
}

// balance closes the fair, and holds every basket against what its shopper was told, and all of them against the event.
func (f *fair) balance(promise string) {
	type tickets struct{ Value struct{ N int } }
	load.Each(f.stopShoppers, len(f.stopShoppers), func(stop func()) { stop() })
	f.run.sleep(3 * time.Second) // for the calls that are in doubt
	baskets, sum := listed[tickets](f.cluster, "basket/"), 0
	for _, basket := range baskets {
		sum += basket.Value.N
	}
	for basket, sold := range f.sold {
		has := baskets[basket].Value.N
		f.run.Check(promise, sold <= has && has <= sold+f.inDoubt[basket], "%s has %d tickets, of %d that were sold and %d in doubt", basket, has, sold, f.inDoubt[basket])
	}
	var all tickets
	f.admin("GET", objects+event, "").Into(&all)
	f.run.Check(promise, sum == all.Value.N, "the baskets have %d tickets, and the event has sold %d", sum, all.Value.N)
}

// guestsAmidALoss loses most voters of the event's shelf, or of the baskets', while guests are out. The shelf's holder survives,
// and its log has all. So the recovery may lose nothing, and the baskets must add up to the event.
func guestsAmidALoss(ofHost bool) func(*Run) {
	return func(r *Run) {
		c := r.start(size(5, 3))
		f := c.openFair()
		far := append(c.In("frankfurt"), c.In("virginia")...)
		for _, p := range far {
			f.shop(p, 30)
		}
		calm := c.swamp(event)
		defer calm()
		status := c.steadyStatus()
		host, on := c.holder(event).Name, map[int][]string{}
		for _, s := range status.Shelves {
			if ofHost && s.Holder == host || !ofHost && s.Holder != host && slices.Contains(rig.Names(far), s.Holder) {
				on[s.ID] = []string{event}
			}
		}
		stranded, gone := c.loneMajority(status, on, func(s rig.Shelf, three []*rig.Proxy) bool {
			return !slices.Contains(rig.Names(three), s.Holder)
		})
		r.need(c.guestsCome(failover), "the guests have stopped coming")
		mend := c.Part(rig.Without(c.Members(), far...), far) // so that replies are outstanding
		r.sleep(400 * time.Millisecond)
		rig.Kill(gone...)
		time.AfterFunc(3*time.Second, mend)
		for _, p := range gone {
			p.Forget()
		}
		r.sleep(12 * time.Second)
		code, said := c.Command(c.first(), "recover", fmt.Sprint(stranded.ID), "--accept-data-loss")
		r.need(r.Check("GUEST-3", code == 0, "fletch recover exits with %d: %.300s", code, said), "there was no recovery")
		r.sleep(5 * time.Second)
		calm()
		f.balance("GUEST-3")
	}
}

// guestErased erases baskets whose values have been to a host, and are on their way there again as the erasure begins.
func guestErased(r *Run) {
	c := r.start(size(4, 2, "--receipts", "10s"))
	c.admin("PUT", "/v1/feeds/baskets", `{"prefix":"basket/"}`)
	f := c.openFair()
	for _, p := range c.Members() {
		f.shop(p, 10)
	}
	defer c.swamp(event)()
	secret, at := rand.Text(), c.In("frankfurt")[0]
	var keys []string
	for i := range 8 {
		keys = append(keys, fmt.Sprintf("basket/secret/%d@frankfurt", i))
	}
	load.Each(keys, len(keys), func(key string) { f.buy(at, key, secret) })
	r.sleep(time.Second)
	r.need(slices.Contains(c.disksWith(secret), c.holder(event)), "the search does not find the value at the host")
	time.AfterFunc(3*time.Second, c.Slow(time.Second, c.In("frankfurt"), rig.Without(c.Members(), c.In("frankfurt")...)))
	go load.Each(keys, len(keys), func(key string) { f.buy(at, key, "") })
	code, said := c.Command(at, slices.Concat([]string{"erase", "--wait", "--no-restart", "--timeout", "2m"}, keys)...)
	r.need(code == 0, "fletch erase exits with %d: %s", code, said)
	left := c.disksWith(secret)
	r.Check("ERASE-1", len(left) == 0, "the command has ended, and a guest's value is on the disks of %v", left)
	r.need(c.guestsCome(failover), "the guests have stopped coming")
}
