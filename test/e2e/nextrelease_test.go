package e2e

import (
	"flag"
	"fmt"
	"go/parser"
	"go/token"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/halden-market/fletch/internal/core/format"
	"github.com/halden-market/fletch/internal/dev"
)

// An upgrade needs two releases. The second is made here, from a copy of the source, by the recipe
// in CONTRIBUTING.md. What it adds is useless, but is of every kind that a real change can be,
// and is in nearly every message, entry, snapshot and parcel.

const next = format.Newest + 1

var playNextRelease = flag.Bool("next-release", false, "run the tests that build a made-up next release, which take minutes")

func needsNextRelease(t *testing.T) {
	if !*playNextRelease {
		t.Skip("`make next-release` runs this")
	}
}

// edit puts text after the one match of a pattern in a file. NEXT stands for the new version.
type edit struct {
	file, after, text string
}

// lastField matches a struct up to the end of its last field.
func lastField(name string) string { return `(?m)^type ` + name + ` struct \{\n(?:\t.*\n|\n)*` }

// firstLine matches the line that begins a function.
func firstLine(signature string) string { return `(?m)^func ` + regexp.QuoteMeta(signature) + ` \{\n` }

const endOfFile = `\z`

var nextVersion = edit{"format/format.go", `\tNewest +Version = `, "1 + "}

// released makes a release of this tree.
var released = edit{"format/format.go", `\tReleased +Version = `, "NEXT - 1 // "}

var nextRelease = []edit{
	released,
	nextVersion,

	// A field of a write, and one of an object. They go into logs, snapshots and parcels.
	{"shelf/change.go", lastField("Write"), "At object.Millis `since:\"NEXT\"`\n"},
	{"object/object.go", lastField("Object"), "WrittenAt Millis `since:\"NEXT\"`\nTally []uint8 `since:\"NEXT\"`\n"},
	{"shelf/write.go", firstLine("(s *State) write(w *Write)"), "s.held(w.Key).WrittenAt = w.At\n"},
	{"custody/pipeline.go", `shelf\.Write\{`, "At: p.writtenAt(), "},
	{"custody/pipeline.go", endOfFile, `
		func (p *pipeline) writtenAt() object.Millis {
			if p.env.View.Format.InUse < NEXT {
				return 0
			}
			return p.env.Past()
		}
	`},

	// A field of a receipt, which is also read by hand.
	{"object/object.go", lastField("Receipt"), "At Millis `since:\"NEXT\"`\n"},
	{"shelf/receipt.go", firstLine("(s *State) record(r *Record)"), `
		r = new(*r)
		r.Receipt.At = s.held(r.Key).WrittenAt
	`},

	// A kind of change.
	{"shelf/change.go", lastField("Change"), "Tally object.Key `msg:\"tally,omitempty\" since:\"NEXT\"`\n"},
	{"shelf/state.go", firstLine("(s *State) apply(c *Change) bool"), `
		if c.Tally != "" {
			s.held(c.Tally).Tally = []uint8{uint8(s.held(c.Tally).Moves)}
			return true
		}
	`},
	{"custody/pipeline.go", firstLine("(p *pipeline) Write(o *object.Object, value []byte)"), `
		if p.env.View.Format.InUse >= NEXT {
			defer p.Do(shelf.Change{Tally: o.Key})
		}
	`},

	// A field of the commonest message, and a kind of message.
	{"replica/message.go", lastField("Message"), "Polite bool `since:\"NEXT\"`\n"},
	{"wire/messages.go", endOfFile, "\ntype Greeting struct{ Words string }\n"},
	{"wire/codec.go", `(?m)^var kinds = .*\n(?:\t.*\n)*`, "kind[Greeting],\n"},
	{"wire/codec.go", `(?m)^var firstKinds = .*\n`, "NEXT: new(Greeting),\n"},
	{"node/node.go", firstLine("(n *Node) send(to object.ProxyID, m wire.Message)"), `
		if n.env.View.Format.InUse >= NEXT {
			switch m := m.(type) {
			case *replica.Message:
				m.Polite = true
			case *atlas.Report:
				n.send(to, &wire.Greeting{Words: "hello"})
			}
		}
	`},

	// A field in one of the atlas's records, and one in the atlas itself, which is encoded by name.
	{"atlas/atlas.go", lastField("Proxy"), "Motto string `since:\"NEXT\"`\n"},
	{"atlas/atlas.go", lastField("Atlas"), "Motto string `since:\"NEXT\"`\n"},
	{"controller/upgrade.go", firstLine("advanceFormat(p *plan)"), `
		if p.next.Format.InUse >= NEXT {
			set(p, &p.next.Motto, "onward")
			set(p, &p.next.Proxies[0].Motto, "onward")
		}
	`},
}

// edited returns the files that some edits change, by their paths from the repository's root.
func edited(t *testing.T, edits ...edit) map[string]string {
	t.Helper()
	files := map[string]string{}
	for _, e := range edits {
		path := filepath.Join("internal/core", e.file)
		if files[path] == "" {
			source, err := os.ReadFile(filepath.Join("../..", path))
			check(t, err)
			files[path] = string(source)
		}
		matches := regexp.MustCompile(e.after).FindAllStringIndex(files[path], -1)
		if len(matches) != 1 {
			t.Fatalf("%s matches %#q %d times. If that code has moved, move its edit in nextRelease too", path, e.after, len(matches))
		}
		at := matches[0][1]
		files[path] = files[path][:at] + strings.ReplaceAll(e.text, "NEXT", fmt.Sprint(next)) + files[path][at:]
	}
	return files
}

func TestTheEditsOfTheNextReleaseStillApply(t *testing.T) {
	for path, source := range edited(t, nextRelease...) {
		_, err := parser.ParseFile(token.NewFileSet(), path, source, 0)
		check(t, err)
	}
}

// tree is a changed copy of the product's source.
type tree string

func newTree(t *testing.T, edits ...edit) tree {
	t.Helper()
	dir := t.TempDir()
	for _, name := range []string{"client", "cmd", "examples", "internal", "library", "tools", "go.mod", "go.sum", "Makefile"} {
		tree("../..").must(t, "cp", "-R", name, dir)
	}
	tree(dir).write(t, edited(t, edits...))
	tree(dir).must(t, "make", "generate")
	return tree(dir)
}

func (dir tree) write(t *testing.T, files map[string]string) {
	for path, source := range files {
		check(t, os.WriteFile(filepath.Join(string(dir), path), []byte(source), 0o600))
	}
}

func (dir tree) run(t *testing.T, argv ...string) (string, error) {
	cmd := exec.CommandContext(t.Context(), argv[0], argv[1:]...)
	cmd.Dir = string(dir)
	output, err := cmd.CombinedOutput()
	return string(output), err
}

func (dir tree) must(t *testing.T, argv ...string) {
	t.Helper()
	if output, err := dir.run(t, argv...); err != nil {
		t.Fatalf("%s: %v\n%.5000s", argv, err, output)
	}
}

func (dir tree) build(t *testing.T) (program string) {
	t.Helper()
	dir.must(t, "go", "build", "-o", "fletch", "./cmd/fletch")
	return filepath.Join(string(dir), "fletch")
}

func TestUpgradeToTheNextReleaseFailsNoOperation(t *testing.T) {
	needsNextRelease(t)
	u := &upgrade{old: releaseOf(t, newTree(t, released).build(t)), new: releaseOf(t, newTree(t, nextRelease...).build(t))}
	u.play(t, func() {
		t.Log("old code that claims the new version can read neither the disk nor the wire")
		u.proveThatFormatsDiffer(u.Processes()[0])
	})
}

// proveThatFormatsDiffer is the control. Without it, the two releases might differ only in a number.
func (u *upgrade) proveThatFormatsDiffer(p *dev.Process) {
	impostor := newTree(u.t, released, nextVersion).build(u.t)
	check(u.t, p.Terminate(within(u.t)))
	u.expectExit(impostor, p, "msgp: wanted array of size")
	check(u.t, p.Wipe())
	check(u.t, p.Start())
	eventually(u.t, func() error {
		if log := p.LogTail(); !strings.Contains(log, "wire: decoding") {
			return fmt.Errorf("%s says:\n%s", p.Name, log)
		}
		return nil
	})
}

// The simulator plays the next release's code, and must notice each place that forgets the cluster version.
func TestUpgradeInTheSimulatorNoticesANewFormatThatIsUsedTooEarly(t *testing.T) {
	needsNextRelease(t)
	dir := newTree(t, nextRelease...)
	simulate := []string{"go", "test", "./internal/sim", "-run", "TestUpgradesUnderFaults"}
	dir.must(t, simulate...)
	for gate, says := range map[string]string{
		"return 0":                      "shelf.Write.At is used",
		"defer p.Do":                    "shelf.Change.Tally is used",
		"m.Polite = true":               "is used at cluster version",
		`set(p, &p.next.Motto, "onward`: "Motto is used",
	} {
		var edits []edit
		for _, e := range nextRelease {
			if strings.Contains(e.text, gate) {
				e.text = strings.ReplaceAll(e.text, "NEXT", "0")
			}
			edits = append(edits, e)
		}
		dir.write(t, edited(t, edits...))
		if output, err := dir.run(t, simulate...); err == nil || !strings.Contains(output, says) {
			t.Errorf("without the check before %q: %v\n%.5000s", gate, err, output)
		}
	}
}

func TestUpgradeByTheRecipeLeavesTheOldGoldenFilesAlone(t *testing.T) {
	needsNextRelease(t)
	dir := newTree(t, released)
	dir.must(t, "make", "golden")
	dir.write(t, edited(t, nextRelease...))
	dir.must(t, "make", "generate", "golden")
	if output, _ := dir.run(t, "grep", "-l", "WrittenAt", fmt.Sprintf("internal/golden/testdata/%d/messages.txt", next)); output == "" {
		t.Error("the new version's golden files lack its fields")
	}

	untagged := edit{"replica/store.go", lastField("Vote"), "Forgotten bool\n"}
	output, err := newTree(t, released, untagged).run(t, "make", "golden")
	if err == nil || !strings.Contains(output, "must stay as it is") {
		t.Errorf("a released format was changed: %v\n%.5000s", err, output)
	}
}
