package attack

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// The regulars are there before the attack. The first acts every regularPause, the second half as
	// often, and so on, so that the connections of some are busy and those of others idle.
	regulars     = 12
	regularPause = 200 * time.Millisecond
	// A visitor arrives every visitorGap, acts visitorActs times a second apart, and leaves.
	visitorGap  = 100 * time.Millisecond
	visitorActs = 3
	operatorGap = 250 * time.Millisecond
)

// shoppers are the honest accounts at the first proxy, and its operator. None of them ever retries.
// Each shopper has one connection for her calls and one for a watch on her cart, and must lose neither.
type shoppers struct {
	target   *Target
	regulars []*shopper
	arrived  atomic.Int32
}

// Shopping is how the shoppers fared for a while.
type Shopping struct {
	Calls    Waits  `json:"calls"`    // until the answer
	Arrivals Waits  `json:"arrivals"` // from a new connection until the answer to its first read
	Watches  Waits  `json:"watches"`  // from a new connection until its first event
	News     Waits  `json:"news"`     // from a call until its caller's watch has shown it
	Operator Waits  `json:"operator"` // from a new connection until the answer to an admin's request
	Failed   int    `json:"failed"`
	Example  string `json:"example_of_failure,omitempty"`
}

// diary collects what becomes a Shopping.
type diary struct {
	mu                                       sync.Mutex
	calls, arrivals, watches, news, operator []time.Duration
	failed                                   int
	example                                  string
}

// note records something that was due at some time and has just ended, and reports whether it succeeded.
func (d *diary) note(waits *[]time.Duration, due time.Time, what string, err error) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	*waits = append(*waits, time.Since(due))
	if err != nil {
		d.failed++
		d.example = fmt.Sprintf("%s: %v", what, err)
	}
	return err == nil
}

func (d *diary) sumUp() *Shopping {
	return &Shopping{sumUp(d.calls), sumUp(d.arrivals), sumUp(d.watches), sumUp(d.news), sumUp(d.operator), d.failed, d.example}
}

// newShoppers lets the regulars in. They stay until the context ends.
func newShoppers(ctx context.Context, t *Target) (*shoppers, error) {
	if err := openCarts(ctx, t); err != nil {
		return nil, err
	}
	all, d := &shoppers{target: t}, new(diary)
	for range regulars {
		s := all.arrive(ctx, d, time.Now())
		if s == nil {
			return nil, errors.New(d.example)
		}
		all.regulars = append(all.regulars, s)
	}
	return all, nil
}

// play shops for a while, and waits for the answers. Without shoppers it returns nil at once.
func (all *shoppers) play(ctx context.Context, duration time.Duration) *Shopping {
	if all == nil {
		return nil
	}
	var everyone sync.WaitGroup
	d := new(diary)
	for i, s := range all.regulars {
		everyone.Go(func() {
			pause := time.Duration(i+1) * regularPause
			s.shop(ctx, d, pause, int(duration/pause))
		})
	}
	everyone.Go(func() {
		every(ctx, visitorGap, int(duration/visitorGap), func(due time.Time) { everyone.Go(func() { all.visit(ctx, d, due) }) })
	})
	every(ctx, operatorGap, int(duration/operatorGap), func(due time.Time) {
		everyone.Go(func() { d.note(&d.operator, due, "the operator's request", all.operate(ctx)) })
	})
	everyone.Wait()
	return d.sumUp()
}

// every calls do some times, each when it is due or else as soon as the last has returned.
func every(ctx context.Context, gap time.Duration, times int, do func(due time.Time)) {
	began := time.Now()
	for i := 0; i < times && ctx.Err() == nil; i++ {
		due := began.Add(time.Duration(i) * gap)
		time.Sleep(time.Until(due))
		do(due)
	}
}

func (all *shoppers) visit(ctx context.Context, d *diary, due time.Time) {
	ctx, leave := context.WithCancel(ctx)
	defer leave()
	if s := all.arrive(ctx, d, due); s != nil {
		s.shop(ctx, d, time.Second, visitorActs)
	}
}

func (all *shoppers) operate(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	t := all.target
	c := t.newHTTPClient()
	defer c.CloseIdleConnections()
	return succeeded(send(ctx, c, t.Cluster.Token, http.MethodGet, t.Proxies[0].URL+"/v1/issuers", nil))
}

func succeeded(answer Answer, err error) error {
	if err == nil && answer.Status != http.StatusOK {
		return fmt.Errorf("%d %.200s", answer.Status, answer.Body)
	}
	return err
}

// shopper is one honest account, with her two connections.
type shopper struct {
	*Account
	proxy Proxy
	// shown has the versions of her cart that her watch shows, and is closed when that has failed.
	shown  chan uint64
	broken error // why, once it is closed
}

// arrive connects a new shopper, until the context ends. It returns nil if that failed.
func (all *shoppers) arrive(ctx context.Context, d *diary, due time.Time) *shopper {
	account, err := all.target.newAccount("shopper", shopperNetwork, int(all.arrived.Add(1)))
	s := &shopper{Account: account, proxy: all.target.Proxies[0], shown: make(chan uint64, 16)}
	if err == nil {
		err = s.connect(ctx)
	}
	if !d.note(&d.arrivals, due, "the arrival of "+s.Name, err) {
		return nil
	}
	due = time.Now()
	go s.watch(ctx)
	if !d.note(&d.watches, due, "a new watch of "+s.Name, s.await(0)) {
		return nil
	}
	return s
}

// connect reads her cart, which is absent as yet, on a connection that net/http cannot quietly replace.
func (s *shopper) connect(ctx context.Context) error {
	s.HTTP = s.newSingleClient()
	context.AfterFunc(ctx, s.HTTP.CloseIdleConnections)
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	answer, err := s.Do(ctx, s.proxy, http.MethodGet, "/v1/objects/"+s.Cart(), nil)
	if answer.Status == http.StatusNotFound {
		return err
	}
	return succeeded(answer, err)
}

func (s *shopper) newSingleClient() *http.Client {
	var used atomic.Bool
	return s.newHTTPClient(func(ctx context.Context, network, address string) (net.Conn, error) {
		if used.Swap(true) {
			return nil, errors.New("the proxy has closed her connection")
		}
		return dialerFrom(s.address).DialContext(ctx, network, address)
	})
}

func (s *shopper) watch(ctx context.Context) {
	s.broken = s.follow(ctx)
	close(s.shown)
}

// follow reads her stream until it fails.
func (s *shopper) follow(ctx context.Context) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, s.proxy.URL+"/v1/watch?key="+s.Cart(), nil)
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+s.Token)
	response, err := s.newSingleClient().Do(request)
	if err != nil {
		return err
	}
	defer func() { _ = response.Body.Close() }()
	lines := bufio.NewScanner(response.Body)
	for lines.Scan() {
		if response.StatusCode != http.StatusOK {
			return fmt.Errorf("%d %.200s", response.StatusCode, lines.Text())
		}
		if lines.Text() == "event: stale" {
			return errors.New("her watch has gone stale")
		}
		var event struct{ Version *uint64 }
		data, isData := strings.CutPrefix(lines.Text(), "data: ")
		if isData && json.Unmarshal([]byte(data), &event) == nil && event.Version != nil {
			s.shown <- *event.Version
		}
	}
	return errors.Join(errors.New("her watch has ended"), lines.Err())
}

// await returns when her watch has shown a version, or a later one.
func (s *shopper) await(version uint64) error {
	timeout := time.After(operationTimeout)
	for {
		select {
		case shown, open := <-s.shown:
			if !open {
				return s.broken
			}
			if shown >= version {
				return nil
			}
		case <-timeout:
			return fmt.Errorf("her watch does not show version %d", version)
		}
	}
}

// shop adds to her cart some times, and sees each change on her watch.
func (s *shopper) shop(ctx context.Context, d *diary, pause time.Duration, times int) {
	every(ctx, pause, times, func(time.Time) {
		began := time.Now()
		version, err := s.add(ctx)
		if d.note(&d.calls, began, "a call of "+s.Name, err) {
			d.note(&d.news, began, "the watch of "+s.Name, s.await(version))
		}
	})
}

func (s *shopper) add(ctx context.Context) (version uint64, err error) {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	answer, err := s.Do(ctx, s.proxy, http.MethodPost, "/v1/call/carts.add", fmt.Appendf(nil, `{"write": [%q]}`, s.Cart()))
	if err := succeeded(answer, err); err != nil {
		return 0, err
	}
	var outcome struct{ Versions map[string]uint64 }
	err = json.Unmarshal(answer.Body, &outcome)
	return outcome.Versions[s.Cart()], err
}
