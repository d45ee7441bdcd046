package history

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/sim/property"
)

var crossChecks = flag.Int("cross-checks", 3000, "histories to compare with an exhaustive search")

func TestNoFalseAlarm(t *testing.T) {
	property.Check(t, func(r *property.Rand) {
		s := shape{
			ops:     r.Between(1, 400),
			keys:    r.Between(1, 30),
			overlap: r.Between(0, 12),
			deletes: r.Between(0, 50),
			skew:    time.Duration(r.Between(0, 3)) * time.Millisecond,
		}
		// Each unknown outcome multiplies the orders to try, so keep to a few.
		s.unknown = r.Between(0, min(200/s.ops, 20))
		history := generate(r.Uint64(), s)
		if report := Check(history, Options{Call: testCall, Uncertainty: s.skew}); !report.OK() {
			t.Fatal(report.Violations)
		}
	})
}

func TestAHintTamesAPileOfDeletions(t *testing.T) {
	for seed := range uint64(20) {
		history := generate(seed, shape{ops: 500, keys: 3, overlap: 200, deletes: 30})
		s := newSearch(newIndex(Pack(history, Options{Call: testCall, Hint: trueOrder})))
		if deadEnd, found := s.run(); !found || len(s.regrets) > 0 {
			t.Errorf("seed %d: %d wrong guesses, and %v", seed, len(s.regrets), deadEnd)
		}
	}
}

// doctor changes one record, which may or may not leave the history legal.
func doctor(rng *rand.Rand, history []Record) {
	r := &history[rng.IntN(len(history))]
	shift := time.Duration(rng.IntN(17)-8) * time.Millisecond
	r.Outcome.Versions, r.Outcome.Got = slices.Clone(r.Outcome.Versions), slices.Clone(r.Outcome.Got)
	switch rng.IntN(7) {
	case 0:
		r.Outcome = object.Outcome{Status: object.Unavailable}
	case 1:
		r.Outcome = object.Outcome{Status: object.TimedOut}
	case 2:
		if n := len(r.Outcome.Versions); n > 0 {
			r.Outcome.Versions[rng.IntN(n)] = object.Version(rng.IntN(6))
		}
	case 3:
		if other := history[rng.IntN(len(history))].Outcome.Got; len(other) == len(r.Outcome.Got) {
			r.Outcome.Got = other
		}
	case 4:
		r.Answered = r.Sent
	default:
		r.Sent, r.Answered = r.Sent+shift, r.Answered+shift
	}
}

func TestAgreesWithAnExhaustiveSearch(t *testing.T) {
	verdicts := map[bool]int{}
	for seed := range uint64(*crossChecks) {
		rng := rand.New(rand.NewPCG(seed, 2))
		history := generate(seed, shape{
			ops: 3 + rng.IntN(14), keys: 1 + rng.IntN(4), overlap: rng.IntN(6), deletes: rng.IntN(60), unknown: rng.IntN(12),
		})
		for range rng.IntN(4) {
			doctor(rng, history)
		}
		report := Check(history, testOptions)
		if legal := serializable(history, testOptions); report.OK() != legal {
			t.Fatalf("seed %d: the exhaustive search says %v, and Check %v", seed, legal, report.Violations)
		}
		misled := Options{Call: testCall, Hint: func(id object.OpID) int { return int(id[15]) }}
		if Check(history, misled).OK() != report.OK() {
			t.Fatalf("seed %d: a hint changed the verdict", seed)
		}
		verdicts[report.OK()]++
	}
	t.Logf("%d legal, %d illegal", verdicts[true], verdicts[false])
	if min(verdicts[true], verdicts[false]) < *crossChecks/5 {
		t.Error("too one-sided to prove much")
	}
}

// Here up to half of the outcomes are unknown, and the search may take every short cut.
func TestAgreesWithAnExhaustiveSearchWhenCallsUpdate(t *testing.T) {
	options := Options{Call: testCall, CallsUpdate: true}
	verdicts := map[bool]int{}
	for seed := range uint64(*crossChecks) {
		rng := rand.New(rand.NewPCG(seed, 3))
		s := shape{ops: 3 + rng.IntN(12), keys: 1 + rng.IntN(4), overlap: rng.IntN(6), unknown: rng.IntN(50), updates: true}
		history := generate(seed, s)
		for range rng.IntN(4) {
			doctor(rng, history[s.keys:])
		}
		report := Check(history, options)
		if legal := serializable(history, testOptions); report.OK() != legal {
			t.Fatalf("seed %d: the exhaustive search says %v, and Check %v", seed, legal, report.Violations)
		}
		verdicts[report.OK()]++
	}
	t.Logf("%d legal, %d illegal", verdicts[true], verdicts[false])
	if min(verdicts[true], verdicts[false]) < *crossChecks/5 {
		t.Error("too one-sided to prove much")
	}
}

func TestAShortReachNeverConvicts(t *testing.T) {
	gaveUp := 0
	for seed := range uint64(300) {
		s := newSearch(newIndex(Pack(generate(seed, shape{ops: 60, keys: 4, overlap: 6, deletes: 20, unknown: 5}), testOptions)))
		s.reach = 4
		if deadEnd, found := s.run(); !found {
			gaveUp++
			if deadEnd.Kind != Undecided {
				t.Fatalf("seed %d: %v", seed, deadEnd)
			}
		}
	}
	if gaveUp == 0 || gaveUp == 300 {
		t.Errorf("gave up on %d of 300 histories", gaveUp)
	}
}

func TestSortsInParallel(t *testing.T) {
	numbers := rand.Perm(300_000)
	sortInParallel(numbers, cmp.Compare)
	for i, n := range numbers {
		if n != i {
			t.Fatalf("%d is at %d", n, i)
		}
	}
}

func TestFindsOneWrongAnswerAmongMany(t *testing.T) {
	history := generate(1, shape{ops: 30_000, keys: 3000, overlap: 100, deletes: 5})
	if report := Check(history, testOptions); !report.OK() {
		t.Fatal(report.Violations)
	}
	i := slices.IndexFunc(history, func(r Record) bool { return len(r.Outcome.Result) > 0 })
	history[i].Outcome.Result = []byte(`"wrong"`)
	report := Check(history, testOptions)
	if report.OK() || !strings.Contains(report.Violations[0].Message, history[i].Op.ID.String()) {
		t.Errorf("want a violation that names %s, got %v", history[i].Op.ID, report.Violations)
	}
}

func BenchmarkCheck(b *testing.B) {
	for _, s := range []shape{{ops: 300, keys: 10, overlap: 10, deletes: 10}, {ops: 1_000_000, keys: 200_000, overlap: 3000}} {
		b.Run(fmt.Sprint(s.ops), func(b *testing.B) {
			history := generate(1, s)
			for b.Loop() {
				if report := Check(history, testOptions); !report.OK() {
					b.Fatal(report.Violations)
				}
			}
		})
	}
}
