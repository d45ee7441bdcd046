package docs

import (
	"cmp"
	"go/ast"
	"go/build"
	"go/parser"
	"go/token"
	"io"
	"io/fs"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// byHand are the targets that CI does not run, because they check nothing.
var byHand = strings.Fields("bugs bundle clean compare coverage dev figures generate golden hook keep long-tests rules")

// umbrellas are the targets that CI runs in parts, or from the recipe of another. TestCIRunsEveryTest shows that the parts are complete.
var umbrellas = strings.Fields("modules next-release old-clients packages quiet race race-modules release root short-real short-simulated sim slow test-all upgrade")

func stages(t *testing.T, script string) []string {
	return strings.Fields(output(t, "bash", script, "--list"))
}

func makeRules(t *testing.T) string {
	return output(t, "make", "--dry-run", "--print-data-base", "clean")
}

func prerequisites(rules, target string) []string {
	return strings.Fields(strings.Join(finds(`(?m)^`+regexp.QuoteMeta(target)+`: ([^=\n]*)$`, rules), " "))
}

func TestTheGateRunsTheTestCommandOfTheREADME(t *testing.T) {
	if !strings.Contains(files(t, "README.md")["README.md"], "\nmake test ") || !slices.Contains(stages(t, ".ci/run"), "test") {
		t.Error("the README should say `make test`, and .ci/run should have the stage test")
	}
}

func TestCIRunsEveryTargetThatChecksSomething(t *testing.T) {
	rules := makeRules(t)
	targets := slices.Concat(prerequisites(rules, ".PHONY"), finds(`(?m)^([a-z][\w-]*):(?: [^=\n]*)?$`, rules))
	run := slices.Concat(stages(t, ".ci/run"), stages(t, ".ci/deep"))
	for _, name := range slices.Concat(run, byHand, umbrellas) {
		if !slices.Contains(targets, name) {
			t.Errorf("the Makefile has no target %s", name)
		}
	}
	for i := 0; i < len(run); i++ {
		run = append(run, prerequisites(rules, run[i])...)
	}
	for _, target := range slices.Compact(slices.Sorted(slices.Values(targets))) {
		if !slices.Contains(slices.Concat(run, byHand, umbrellas), target) {
			t.Errorf("neither .ci/run nor .ci/deep runs `make %s`: add it to a lane, or else to byHand", target)
		}
	}
}

// Every test runs in the gate, whatever its build tags, and without -short if its package heeds that. The exception is a test that skips itself
// with the words "`make TARGET` runs this". That target, or one of its parts, must choose it, and may be in .ci/deep.
// The tag quiet leaves a test to that target too.
func TestCIRunsEveryTest(t *testing.T) {
	rules, gate, runs := makeRules(t), stages(t, ".ci/run"), map[string][]goTest{}
	for _, stage := range slices.Concat(gate, stages(t, ".ci/deep"), byHand) {
		for _, command := range goTests(t, stage) {
			runs[stage] = append(runs[stage], parseGoTest(command))
		}
	}
	for _, test := range allTests(t) {
		candidates := gate
		if test.leftTo != "" {
			candidates = append(prerequisites(rules, test.leftTo), test.leftTo)
		}
		if !slices.ContainsFunc(candidates, func(stage string) bool { return slices.ContainsFunc(runs[stage], test.isChosenBy) }) {
			t.Errorf("%s in %s is run by none of the stages %v", test.name, test.file, candidates)
		}
	}
}

// goTest is what a run of go test chooses.
type goTest struct {
	packages []string // from the repository's root; one may end in "..."
	tags     []string
	names    *regexp.Regexp
	skipped  []string // a list of names, and no other pattern
	short    bool
	// onlyTagged leaves out the tests that need none of the tags.
	onlyTagged bool
}

func parseGoTest(command string) goTest {
	words := strings.Fields(strings.ReplaceAll(command, "'", ""))
	value := func(flag string) string {
		if i := slices.Index(words, flag); i >= 0 {
			return words[i+1]
		}
		return ""
	}
	run := goTest{tags: strings.Split(value("-tags"), ","), names: regexp.MustCompile(value("-run")), short: slices.Contains(words, "-short")}
	run.skipped = strings.Split(strings.Trim(value("-skip"), `^()\$`), "|")
	run.onlyTagged = words[0] == "--only-tagged"
	if slices.Contains(words, "-race") {
		run.tags = append(run.tags, "race")
	}
	for i, word := range words {
		if (word == "." || strings.HasPrefix(word, "./")) && words[i-1] != "-C" {
			run.packages = append(run.packages, path.Join(value("-C"), word))
		}
	}
	if run.packages == nil {
		run.packages = []string{path.Clean(value("-C"))}
	}
	return run
}

type testFunction struct {
	name, file string
	// leftTo is the target that alone runs it, if it says so.
	leftTo string
	// heedsShort is set if any test of its package does less with -short.
	heedsShort bool
}

func (f testFunction) isChosenBy(run goTest) bool {
	folder := path.Dir(f.file)
	has := func(pattern string) bool {
		top, wild := path.Dir(pattern), path.Base(pattern) == "..."
		return pattern == folder || wild && moduleOf(top) == moduleOf(folder) && (top == "." || strings.HasPrefix(folder+"/", top+"/"))
	}
	if run.short && f.heedsShort || !slices.ContainsFunc(run.packages, has) || !run.names.MatchString(f.name) || slices.Contains(run.skipped, f.name) {
		return false
	}
	return f.isCompiledWith(run.tags) && (!run.onlyTagged || !f.isCompiledWith(nil))
}

func (f testFunction) isCompiledWith(tags []string) bool {
	context := build.Default
	context.GOOS, context.BuildTags = "linux", tags
	context.OpenFile = func(name string) (io.ReadCloser, error) { return repository.Open(name) }
	compiled, _ := context.MatchFile(path.Dir(f.file), path.Base(f.file))
	return compiled
}

func moduleOf(folder string) string {
	if _, err := fs.Stat(repository, path.Join(folder, "go.mod")); err != nil {
		return moduleOf(path.Dir(folder))
	}
	return folder
}

var (
	asksForShort = regexp.MustCompile(`testing\.Short\(\)`)
	testName     = regexp.MustCompile(`^(Test|Fuzz|Example)`)
	skipsFor     = regexp.MustCompile("Skip\\(\"`?make ([\\w-]+)`? runs this")
)

func allTests(t *testing.T) (tests []testFunction) {
	leftTo, calls := map[string]string{}, map[string][]string{} // by folder and function
	heedsShort := map[string]bool{}                             // by folder
	for name, text := range files(t, ".go") {
		if asksForShort.MatchString(text) {
			heedsShort[path.Dir(name)] = true
			if !strings.HasSuffix(name, "_test.go") {
				t.Errorf("%s asks whether tests are short, so the Makefile cannot tell which packages that shortens", name)
			}
		}
		if !strings.HasSuffix(name, "_test.go") {
			continue
		}
		positions := token.NewFileSet()
		file, err := parser.ParseFile(positions, name, text, parser.SkipObjectResolution)
		if err != nil {
			t.Fatal(err)
		}
		for _, declaration := range file.Decls {
			f, is := declaration.(*ast.FuncDecl)
			if !is || f.Recv != nil {
				continue
			}
			id := path.Join(path.Dir(name), f.Name.Name)
			body := text[positions.Position(f.Pos()).Offset:positions.Position(f.End()).Offset]
			if skip := skipsFor.FindStringSubmatch(body); skip != nil && skip[1] != "test-all" {
				leftTo[id] = skip[1]
			} else if strings.HasPrefix(text, "//go:build quiet\n") && testName.MatchString(f.Name.Name) {
				leftTo[id] = "quiet"
			}
			for _, callee := range callees.FindAllStringSubmatch(body, -1) {
				calls[id] = append(calls[id], path.Join(path.Dir(name), callee[1]))
			}
			if testName.MatchString(f.Name.Name) && f.Name.Name != "TestMain" {
				tests = append(tests, testFunction{name: f.Name.Name, file: name})
			}
		}
	}
	var find func(id string) string
	find = func(id string) string {
		pending := calls[id]
		delete(calls, id) // so that each function is visited once
		for _, callee := range pending {
			leftTo[id] = cmp.Or(leftTo[id], find(callee))
		}
		return leftTo[id]
	}
	for i, test := range tests {
		tests[i].leftTo = find(path.Join(path.Dir(test.file), test.name))
		tests[i].heedsShort = heedsShort[path.Dir(test.file)]
	}
	return tests
}

var callees = regexp.MustCompile(`[^.\w](\w+)\(`)
