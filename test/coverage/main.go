// Coverage measures how much of the core the simulator's seeds and the stories reach, and lists the
// rest. Unit tests do not count, since no checker watches them, and generated code is left out.
//
// Run it from the repository's root:
//
//	go run -C test ./coverage [-seeds N] [-jobs N]
package main

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"

	"golang.org/x/sync/errgroup"
)

const (
	module = "github.com/halden-market/fletch/"
	inside = "internal/"
	// measured is the core, and what the simulator runs beside it on a proxy.
	measured = module + inside + "core/...," + module + inside + "changefeed," + module + inside + "watchcursor"
	// seedsPerProcess is few enough for the processes to end at about the same time.
	seedsPerProcess = 25
)

func main() {
	seeds := flag.Int("seeds", 1000, "how many seeds to run; a quarter as many follow with a sale, and as many again with an upgrade")
	jobs := flag.Int("jobs", runtime.GOMAXPROCS(0), "how many processes to run at once")
	flag.Parse()
	if err := measure(*seeds, max(*jobs, 1)); err != nil {
		fmt.Fprintln(os.Stderr, "coverage:", err)
		os.Exit(1)
	}
}

func measure(seeds, jobs int) error {
	if err := os.Chdir(".."); err != nil { // from this module to the repository's root
		return err
	}
	folder, err := os.MkdirTemp("", "fletch-coverage")
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(folder) }()
	m := meter{folder: folder, jobs: jobs}
	bySeeds, err := m.reached("seeds", func(counts string) ([]*exec.Cmd, error) { return m.seedRuns(seeds, counts) })
	if err != nil {
		return err
	}
	byStories, err := m.reached("stories", m.storyRuns)
	if err != nil {
		return err
	}
	blocks, err := locate(bySeeds, byStories)
	if err != nil {
		return err
	}
	fmt.Printf("The core's statements that are reached by seeds 1 to %d, by seeds 1 to %d with a sale and with an upgrade, and by the stories.\n\n", seeds, seeds/4)
	report(blocks)
	return nil
}

// meter runs programs that count what they reach. Each process runs one simulation at a time, since
// threads that share the counters slow each other down severalfold.
type meter struct {
	folder string // for the programs and their counts
	jobs   int
}

// reached makes some runs, and returns their joint profile. It fails if any of them does.
func (m meter) reached(name string, prepare func(counts string) ([]*exec.Cmd, error)) (profile, error) {
	counts := filepath.Join(m.folder, name)
	if err := os.Mkdir(counts, 0o700); err != nil {
		return nil, err
	}
	runs, err := prepare(counts)
	if err != nil {
		return nil, err
	}
	fmt.Fprintf(os.Stderr, "%d runs of %s\n", len(runs), name)
	var group errgroup.Group
	group.SetLimit(m.jobs)
	for _, command := range runs {
		command.Env = append(command.Environ(), "GOMAXPROCS=1")
		group.Go(func() error { return run(command) })
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	if err := run(exec.Command("go", "tool", "covdata", "textfmt", "-i", counts, "-o", counts+".txt")); err != nil {
		return nil, err
	}
	return readProfile(counts + ".txt")
}

// seedRuns has the fixed seeds of `make sim`.
func (m meter) seedRuns(seeds int, counts string) (runs []*exec.Cmd, err error) {
	lab := filepath.Join(m.folder, "fletch-lab")
	add := func(seeds int, flags ...string) {
		for first := 1; first <= seeds; first += seedsPerProcess {
			command := exec.Command(lab, "sim", "--seed", strconv.Itoa(first), "--seeds", strconv.Itoa(min(seedsPerProcess, seeds+1-first)))
			command.Args = append(command.Args, flags...)
			command.Env = append(os.Environ(), "GOCOVERDIR="+counts)
			runs = append(runs, command)
		}
	}
	add(seeds)
	add(seeds/4, "--buyers", "150")
	add(seeds/4, "--upgrade")
	// A program writes no counts unless its main package is covered too.
	return runs, run(exec.Command("go", "build", "-C", "lab", "-coverpkg", measured+",./cmd/fletch-lab", "-o", lab, "./cmd/fletch-lab"))
}

func (m meter) storyRuns(counts string) (runs []*exec.Cmd, err error) {
	packages, err := findStories("internal/sim", "internal/core", "test/story", "library", "examples")
	if err != nil {
		return nil, err
	}
	for i, p := range packages {
		program := filepath.Join(m.folder, strconv.Itoa(i)+".test")
		if err := run(exec.Command("go", "test", "-C", p.folder, "-c", "-coverpkg", measured, "-o", program)); err != nil {
			return nil, err
		}
		for _, test := range p.tests {
			command := exec.Command(program, "-test.run", "^"+test+"$", "-test.gocoverdir", counts)
			command.Dir = p.folder
			runs = append(runs, command)
		}
	}
	return runs, nil
}

func run(command *exec.Cmd) error {
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%v: %w\n%s", command, err, output)
	}
	return nil
}
