package attempts

import (
	"fmt"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
)

var fleet = &atlas.Atlas{Proxies: []atlas.Proxy{
	{ID: 1, URL: "https://One.example:443"},
	{ID: 2, URL: "https://two.example:7100/"},
	{ID: 3, URL: "https://shared.example"},
	{ID: 4, URL: "https://shared.example"},
	{ID: 5, URL: "https://shared.example"},
	{ID: 6, URL: "https://one.example", State: atlas.Removed},
	{ID: 7, URL: "https://gone.example", State: atlas.Removed},
	{ID: 8, URL: "https://front.example/eight"},
}}

// bench is proxy 1, which has started at one second.
type bench struct {
	*Ledger
	t   *testing.T
	now time.Duration
}

func newBench(t *testing.T) *bench {
	b := &bench{t: t, now: time.Second}
	b.Ledger = NewLedger(1, func() time.Duration { return b.now }, false)
	return b
}

func (b *bench) expect(word string, want Standing, since time.Duration) {
	b.t.Helper()
	if got := b.Claim(fleet, []byte("one.example "+word)); got.Standing != want || want == First && got.Since != since {
		b.t.Errorf("at %v, %s gets %+v", b.now, word, got)
	}
}

func TestAnAttemptIsBoundToTheOnlyProxyThatAdvertisesItsAddress(t *testing.T) {
	b := newBench(t)
	for address, want := range map[string]Standing{
		"one.example": First, "one.example:443": First, "two.example:7100": Barred,
		"two.example": Unproven, "shared.example": Unproven, "gone.example": Unproven, "front.example": Unproven, "localhost:7100": Unproven, "": Unproven,
	} {
		if got := b.Claim(fleet, []byte(address+" word")).Standing; got != want {
			t.Errorf("%q gets %d, and should get %d", address, got, want)
		}
	}
	if got := b.Claim(&atlas.Atlas{Proxies: fleet.Proxies[:1]}, []byte("two.example:7100 word")); got.Standing != Unproven {
		t.Errorf("once its proxy has gone, an address gets %+v", got)
	}
}

func TestACopyIsBarredForAMinuteAndTheLedgerSaysWhatItHasForgotten(t *testing.T) {
	b := newBench(t)
	b.now += keep - 1
	b.expect("a", First, time.Second)
	b.expect("a", Barred, 0)
	b.now++
	b.expect("b", First, time.Second)
	b.now += keep - 1
	b.expect("a", Barred, 0)
	b.now++
	b.expect("b", Barred, 0)
	b.expect("a", First, time.Second+keep) // which is after its first copy
}

func TestAFullLedgerForgetsNothingAndProvesNothingMore(t *testing.T) {
	b := newBench(t)
	b.most = 2
	b.expect("a", First, time.Second)
	b.expect("b", First, time.Second)
	b.now += keep - time.Second
	missed := b.now
	b.expect("c", Unproven, 0)
	b.expect("a", Barred, 0)
	b.now += time.Second
	b.expect("b", Barred, 0)
	b.expect("c", First, missed) // its client has waited since before that, and so believes no refusal
}

func TestForAMinuteAfterARestartAnAttemptMustNameTheNewRun(t *testing.T) {
	b := newBench(t)
	asked := func(rest string) string { return b.Claim(fleet, []byte("one.example "+rest)).Run }
	restart := func() { b.Ledger = NewLedger(1, b.Ledger.now, true) }
	if asked("a") != "" {
		t.Error("a first run asks to be named")
	}
	restart()
	second := asked("a")
	if second == "" || asked("b "+second) != "" {
		t.Errorf("the second run asks for %q, or does not take it", second)
	}
	restart()
	b.now += keep - 1
	if asked("b "+second) == "" {
		t.Error("the third run takes an attempt of the second")
	}
	b.now++
	if asked("c") != "" {
		t.Error("it still asks after a minute")
	}
	b.expect("b "+second, Barred, 0)
}

func BenchmarkClaim(b *testing.B) {
	var now time.Duration
	l := NewLedger(1, func() time.Duration { return now }, false)
	var header []byte
	for b.Loop() {
		now += keep / mostNoted
		header = fmt.Appendf(header[:0], "one.example %d", now)
		l.Claim(fleet, header)
	}
}
