package story_test

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/sim"
	"github.com/halden-market/fletch/internal/sim/story"
)

var rewrite = flag.Bool("rewrite", false, "write what happens into the scripts, instead of comparing")

// TestScripts plays the files in testdata. A line is a comment, or a command with
// what it should print after "->". The first command is always "settings".
//
//	settings [pull] [receipts=DURATION]
//	[LABEL:] put PROXY KEY VALUE [if=VERSION] [dated=DURATION]
//	[LABEL:] delete PROXY KEY
//	retry PROXY LABEL [VALUE]   the same ID again, perhaps for another value
//	get PROXY KEY
//	where PROXY KEY             the path along the arrows
//	way PROXY KEY               the proxies that a read comes to
//	count                       the objects and stubs on all shelves
//	wait DURATION
//	crash PROXY...
//	blackout                    all proxies lose power, and come back
//	clock PROXY DURATION        how far its wall clock is off
func TestScripts(t *testing.T) {
	files, _ := filepath.Glob("testdata/*.txt")
	for _, file := range files {
		t.Run(strings.TrimSuffix(filepath.Base(file), ".txt"), func(t *testing.T) {
			text, err := os.ReadFile(file)
			if err != nil {
				t.Fatal(err)
			}
			lines := strings.Split(string(text), "\n")
			story.Run(t, func(s *story.Stage) { play(s, file, lines) }, settingsOf(lines)...)
		})
	}
}

func settingsOf(lines []string) (settings []story.Setting) {
	for _, line := range lines {
		if words, found := strings.CutPrefix(line, "settings"); found {
			if strings.Contains(words, "pull") {
				settings = append(settings, story.Pull)
			}
			if _, keep, found := strings.Cut(words, "receipts="); found {
				settings = append(settings, story.ReceiptsFor(must(time.ParseDuration(keep))))
			}
		}
	}
	return settings
}

type script struct {
	*story.Stage
	labelled map[string]*object.Operation
}

func play(s *story.Stage, file string, lines []string) {
	sc := &script{s, map[string]*object.Operation{}}
	for i, line := range lines {
		if line == "" || line[0] == '#' {
			continue
		}
		command, want, _ := strings.Cut(line, "->")
		command, want = strings.TrimSpace(command), strings.TrimSpace(want)
		got := sc.do(strings.Fields(command))
		if got != want && !*rewrite {
			s.T.Fatalf("%s:%d: %s -> %s, want %s", file, i+1, command, got, want)
		}
		if got != "" {
			lines[i] = fmt.Sprintf("%-44s -> %s", command, got)
		}
	}
	if *rewrite {
		if err := os.WriteFile(file, []byte(strings.Join(lines, "\n")), 0o644); err != nil {
			s.T.Fatal(err)
		}
	}
}

func (s *script) do(words []string) string {
	label, labelled := strings.CutSuffix(words[0], ":")
	if labelled {
		words = words[1:]
	}
	switch args := words[1:]; words[0] {
	case "put":
		s.labelled[label] = s.operation(args[1], args[2], args[3:])
		return s.run(args[0], s.labelled[label])
	case "delete":
		s.labelled[label] = s.operation(args[1], "", nil)
		return s.run(args[0], s.labelled[label])
	case "retry":
		return s.retry(args[0], s.labelled[args[1]], args[2:])
	case "get":
		return s.get(args[0], object.Key(args[1]))
	case "where":
		return s.where(args[0], object.Key(args[1]))
	case "way":
		return s.way(args[0], object.Key(args[1]))
	case "count":
		return s.count()
	case "wait":
		s.Advance(must(time.ParseDuration(args[0])))
	case "crash":
		for _, name := range args {
			s.Machine(name).Crash()
		}
	case "blackout":
		for _, m := range s.Machines() {
			m.Crash()
			m.Restart()
		}
		s.MustSettle()
	case "clock":
		s.Machine(args[0]).SetWallError(must(time.ParseDuration(args[1])))
	case "settings":
	default:
		s.T.Fatalf("there is no command %q", words[0])
	}
	return ""
}

func (s *script) operation(key, value string, options []string) *object.Operation {
	op := s.WriteOp(object.Key(key), value)
	for _, option := range options {
		switch name, value, _ := strings.Cut(option, "="); name {
		case "if":
			op.Txn.If = []object.Condition{{Version: object.Version(must(strconv.Atoi(value)))}}
		case "dated":
			op.ID = object.NewOpID(s.Wall()+object.Millis(must(time.ParseDuration(value)).Milliseconds()), 0, 0)
		}
	}
	return op
}

func (s *script) retry(at string, op *object.Operation, value []string) string {
	if len(value) > 0 {
		other := s.WriteOp(op.Keys[0], value[0])
		other.ID = op.ID
		op = other
	}
	return s.run(at, op)
}

func (s *script) run(at string, op *object.Operation) string {
	outcome := s.Do(at, op).Outcome
	if !outcome.Status.Ran() {
		return story.Describe(outcome)
	}
	return fmt.Sprintf("%s, version %d", story.Describe(outcome), outcome.Versions[0])
}

func (s *script) get(at string, key object.Key) string {
	answer := s.Get(at, key)
	switch got := answer.Outcome.Got; {
	case answer.Outcome.Status != object.Succeeded:
		return story.Describe(answer.Outcome)
	case got[0].Version == 0:
		return "not found"
	default:
		return fmt.Sprintf("%s, version %d, from %s", got[0].JSON, got[0].Version, s.MachineOf(answer.Holder).Region)
	}
}

func (s *script) where(at string, key object.Key) string {
	var stops []string
	for _, id := range s.Where(at, key).Path {
		stops = append(stops, s.MachineOf(id).Name)
	}
	return strings.Join(stops, " ")
}

func (s *script) way(at string, key object.Key) string {
	var found *node.Location
	s.Machine(at).Locate(key, sim.Timeout, func(l node.Location) { found = &l })
	s.Await("the way", func() bool { return found != nil })
	return strings.Join(s.Names(found.Way), " ")
}

func (s *script) count() string {
	objects := 0
	for _, m := range s.Machines() {
		objects += m.Core().Stats().Objects
	}
	return strconv.Itoa(objects)
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
