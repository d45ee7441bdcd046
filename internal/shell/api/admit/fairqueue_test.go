package admit

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"
)

// turnLine is a fairQueue in which some callers ask again as soon as they have had a turn.
type turnLine struct {
	fairQueue
	greedy map[Caller]bool
}

func (l *turnLine) join(name string, greedy bool) Caller {
	who := Caller{Name: name}
	l.greedy[who] = greedy
	l.add(who, &waiter{ready: make(chan struct{})})
	return who
}

func (l *turnLine) serve() Caller {
	who := l.first().queue.caller
	l.releaseFirst()
	if l.greedy[who] {
		l.join(who.Name, true)
	}
	return who
}

func TestACallerThatAsksForLittleGoesAheadOfACrowd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const crowd = 600
		l := &turnLine{greedy: map[Caller]bool{}}
		for i := range crowd {
			l.join(fmt.Sprint("bot", i), true)
		}
		for range 5 * turnsPerRound * crowd / 2 {
			l.serve()
		}
		for step := range turnsPerRound {
			if ann := l.join("ann", false); l.serve() != ann {
				t.Fatalf("a newcomer waited behind the crowd at her step %d", step)
			}
		}
		ann, turns := l.join("ann", true), 0
		for range 100 * crowd {
			if l.serve() == ann {
				turns++
			}
		}
		if turns > 100+turnsPerRound {
			t.Errorf("with her savings spent, she had %d turns while the others had 100", turns)
		}
	})
}

func TestACrowdIsKnownByItsTurnsBeforeAnyoneWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		th, bot := ofFirstCore(halfCore), Caller{Name: "bot"}
		for range turnsPerRound {
			must(t, th.Wait(bot, time.Microsecond, nil))
		}
		th.add(bot, new(waiter))
		th.add(Caller{Name: "ann"}, new(waiter))
		if th.first().queue.caller == bot {
			t.Error("a caller that has had its turns goes ahead of a newcomer")
		}
	})
}

func TestEndlessNewcomersStarveNobodyAndAreForgotten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const step, newcomers = time.Millisecond, 20_000
		l := &turnLine{greedy: map[Caller]bool{}}
		regular := l.join("regular", true)
		for range 3 * turnsPerRound {
			l.serve()
		}
		last := time.Now()
		for i := range newcomers {
			l.join(fmt.Sprint(i), false)
			time.Sleep(step)
			if l.serve() == regular {
				last = time.Now()
			}
			if time.Since(last) > 3*longestRound {
				t.Fatal("the regular has been starved")
			}
		}
		if len(l.next) > newcomers/4 {
			t.Errorf("%d callers are remembered", len(l.next))
		}
	})
}
