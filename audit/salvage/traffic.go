// Package salvage audits `fletch recover`. A recovery may lose writes, so package check cannot judge it.
// Here every key keeps the numbers of all calls that wrote it, and the last reading shows what was lost.
package salvage

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/google/uuid"
	"golang.org/x/sync/errgroup"

	"fletchaudit/load"
	"fletchaudit/record"
)

const (
	source = `def note(objects, args):
    for o in objects:
        o.value = (o.value or []) + [args["n"]]
`
	keysPerRegion = 100
	openCalls     = 4000
	patience      = 3 * time.Minute
)

// A Call adds its number to each of its keys.
type Call struct {
	N        int
	ID       string
	Keys     []string
	Attempts []record.Attempt
}

// An Object is a key's last state.
type Object struct {
	Version uint64
	Value   []int
}

// A Story is all that one audit of a recovery saw.
type Story struct {
	Calls     []*Call
	Last      map[string]Object
	Report    json.RawMessage // what `fletch recover --json` printed
	Recovered time.Duration   // when it had
	Struck    time.Duration   // when the harm began
	Troubles  []string
}

type traffic struct {
	client  *load.Client
	proxies []load.Proxy
	Story
}

// Play sends rate calls a second for as long as harm takes. Then it sends every one again, and reads all keys.
func Play(client *load.Client, proxies []load.Proxy, rate float64, harm func(hotKey string, s *Story)) (*Story, error) {
	t := &traffic{client: client, proxies: proxies, Story: Story{Last: map[string]Object{}}}
	if a := client.Send(proxies[0], http.MethodPut, "/v1/procedures/salvage", []byte(source)); a.Outcome != record.OK {
		return nil, fmt.Errorf("the deploy got %d %s", a.Status, a.Body)
	}
	// Every key exists well before the harm, since a name that no survivor knows may vanish unreported.
	for _, key := range t.keys() {
		t.add([]string{key})
	}
	each(t.Calls, t.insist)
	ctx, stop := context.WithCancel(context.Background())
	var playing sync.WaitGroup
	playing.Go(func() { t.play(ctx, rate) })
	harm(t.hotKey(), &t.Story)
	stop()
	playing.Wait()
	each(t.Calls, t.insist)
	t.read()
	return &t.Story, nil
}

func key(i int, region string) string { return fmt.Sprintf("salvage/%d@%s", i, region) }

func (t *traffic) hotKey() string { return key(0, t.proxies[0].Region) }

func (t *traffic) keys() (all []string) {
	for _, p := range t.proxies {
		for i := range keysPerRegion {
			all = append(all, key(i, p.Region))
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(all)))
}

func (t *traffic) anywhere() load.Proxy { return t.proxies[rand.IntN(len(t.proxies))] }

func (t *traffic) add(keys []string) *Call {
	call := &Call{N: len(t.Calls), ID: t.client.WithEpoch(uuid.Must(uuid.NewV7()).String()), Keys: keys}
	t.Calls = append(t.Calls, call)
	return call
}

// draw names one to three keys, often of different regions, so that many are on their way at any time.
// Some calls name only the hot key, and can go on while its holder is cut off.
func (t *traffic) draw() (keys []string) {
	if rand.IntN(10) == 0 {
		return []string{t.hotKey()}
	}
	for range 1 + rand.IntN(3) {
		if k := key(rand.IntN(keysPerRegion), t.anywhere().Region); !slices.Contains(keys, k) {
			keys = append(keys, k)
		}
	}
	return keys
}

func (t *traffic) play(ctx context.Context, rate float64) {
	var open errgroup.Group
	open.SetLimit(openCalls)
	for tick := time.Tick(time.Duration(float64(time.Second) / rate)); ctx.Err() == nil; <-tick {
		call := t.add(t.draw())
		open.Go(func() error { t.insist(call); return nil })
	}
	_ = open.Wait()
}

// insist sends a call until it gets a final answer, or is told that its ID is too old.
func (t *traffic) insist(call *Call) {
	body, _ := json.Marshal(map[string]any{"write": call.Keys, "args": map[string]int{"n": call.N}})
	for deadline := time.Now().Add(patience); time.Now().Before(deadline); time.Sleep(time.Second) {
		a := t.client.Send(t.anywhere(), http.MethodPost, "/v1/call/salvage.note", body, "idempotency-key", call.ID)
		if call.Attempts = append(call.Attempts, a); a.Final() || a.Status == http.StatusGone {
			return
		}
	}
}

func (t *traffic) read() {
	var mu sync.Mutex
	each(t.keys(), func(key string) {
		for range 10 {
			var o Object
			if a := t.client.Send(t.anywhere(), http.MethodGet, "/v1/objects/"+key, nil); a.Final() && json.Unmarshal(a.Body, &o) == nil {
				mu.Lock()
				defer mu.Unlock()
				t.Last[key] = o
				return
			}
		}
		mu.Lock()
		defer mu.Unlock()
		t.Troubles = append(t.Troubles, key+" could not be read")
	})
}

func each[T any](all []T, do func(T)) {
	var group errgroup.Group
	group.SetLimit(128)
	for _, one := range all {
		group.Go(func() error { do(one); return nil })
	}
	_ = group.Wait()
}
