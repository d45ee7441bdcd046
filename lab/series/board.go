package series

import (
	"slices"
	"sync"
	"time"
)

// Stage is how far a run has come. It only ever grows.
type Stage int

// The stages, in order. A run ends in one of the last two.
const (
	Waiting  Stage = iota
	Playing        // it has the proxies' machines
	Checking       // it has let them go
	Passed
	Failed
)

func (s Stage) String() string {
	return [...]string{"waiting", "playing", "checking", "ok", "FAILED"}[s]
}

func (s Stage) over() bool { return s >= Passed }

// Turn is a run's place on the board.
type Turn struct {
	Stage  Stage
	Runner int // unless it is Waiting
}

// Turns has one Turn for each run of the list.
type Turns []Turn

func (t Turns) first(stage Stage) int {
	return slices.IndexFunc(t, func(turn Turn) bool { return turn.Stage == stage })
}

func (t Turns) over() bool {
	return !slices.ContainsFunc(t, func(turn Turn) bool { return !turn.Stage.over() })
}

// Note is what a machine tells the board, several times a second. A runner that has
// a run names it and its stage. Any other machine leaves Stage at Waiting.
type Note struct {
	Machine int
	Free    bool // it is a runner, and has no run
	Run     int
	Stage   Stage
}

// Board deals out the runs, in order, to whichever runner is free. At most one run
// is Playing, and a runner has at most one that is not over.
type Board struct {
	// silence is how long a runner may go unheard before its run has failed.
	silence time.Duration
	// changed is told of every new stage. With lost, it is not the runner that said so.
	changed func(run int, turn Turn, lost bool)

	mu    sync.Mutex
	turns Turns
	heard map[int]time.Time // by machine
}

// Sync takes a machine's note, and returns all turns. It is safe to repeat.
func (b *Board) Sync(note Note, turns *Turns) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.heard[note.Machine] = time.Now()
	for run, turn := range b.turns {
		switch own := turn.Runner == note.Machine; {
		case turn.Stage == Waiting || turn.Stage.over():
		case own && run == note.Run && note.Stage > turn.Stage:
			b.set(run, Turn{note.Stage, turn.Runner}, false)
		case own && note.Free && turn.Stage == Checking, time.Since(b.heard[turn.Runner]) > b.silence:
			b.set(run, Turn{Failed, turn.Runner}, true)
		}
	}
	if next := b.turns.first(Waiting); note.Free && next >= 0 && b.turns.first(Playing) < 0 {
		b.set(next, Turn{Playing, note.Machine}, false)
	}
	*turns = slices.Clone(b.turns)
	return nil
}

func (b *Board) set(run int, turn Turn, lost bool) {
	b.turns[run] = turn
	b.changed(run, turn, lost)
}
