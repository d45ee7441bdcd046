package typegen

import (
	"bytes"
	"flag"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/halden-market/fletch/internal/core/procedure"
	"github.com/halden-market/fletch/internal/knownbug"
)

var compilers = flag.Bool("compilers", false, "check the written types with tsc and mypy")

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// project is a folder with written types, and a file that uses them. Its lines that end in "wrong" must not compile.
type project struct {
	t            *testing.T
	dir, clients string
	procedures   []Procedure
	wrong        []string // like use.ts:12
}

func newProject(t *testing.T, use string) *project {
	if !*compilers {
		t.Skip("`make clients` runs this")
	}
	t.Parallel()
	p := &project{t: t, dir: t.TempDir(), clients: must(filepath.Abs("../../../clients"))}
	p.procedures = Of("shop", must(procedure.Compile("shop", string(must(os.ReadFile("testdata/shop.star"))))))
	text := string(must(os.ReadFile("testdata/" + use + ".txt")))
	p.write(use, text)
	for i, line := range strings.Split(text, "\n") {
		if strings.HasSuffix(line, " wrong") {
			p.wrong = append(p.wrong, fmt.Sprint(use, ":", i+1))
		}
	}
	return p
}

func (p *project) write(name, text string) {
	if err := os.WriteFile(filepath.Join(p.dir, name), []byte(text), 0o600); err != nil {
		p.t.Fatal(err)
	}
}

func (p *project) generate(name string, language func(io.Writer, []Procedure) error, procedures []Procedure) {
	var text bytes.Buffer
	if err := language(&text, procedures); err != nil {
		p.t.Fatal(err)
	}
	p.write(name, text.String())
}

func (p *project) run(name string, args ...string) ([]byte, error) {
	cmd := exec.CommandContext(p.t.Context(), name, args...)
	cmd.Dir, cmd.Env = p.dir, append(os.Environ(), "PYTHONPATH="+p.clients+"/python")
	return cmd.CombinedOutput()
}

var complaint = regexp.MustCompile(`(?m)^(\S+?)[(:](\d+)\S* error`)

func (p *project) compile(name string, args ...string) {
	printed, err := p.run(name, args...)
	var refused []string
	for _, match := range complaint.FindAllStringSubmatch(string(printed), -1) {
		refused = append(refused, match[1]+":"+match[2])
	}
	if !slices.Equal(slices.Compact(refused), p.wrong) {
		p.t.Errorf("the wrong lines are %v, and %s says (%v):\n%s", p.wrong, name, err, printed)
	}
}

func TestOnlyMistakesFailToCompileInTypeScript(t *testing.T) {
	p := newProject(t, "use.ts")
	p.generate("procedures.ts", TypeScript, p.procedures)
	p.write("tsconfig.json", fmt.Sprintf(`{"compilerOptions": {"strict": true, "noEmit": true, "target": "ES2023", "module": "preserve",
		"paths": {"@halden-market/fletch": [%q]}}}`, p.clients+"/typescript/src/index.ts"))
	p.compile(p.clients + "/typescript/node_modules/.bin/tsc")
}

func TestOnlyMistakesFailToCompileInPython(t *testing.T) {
	p := newProject(t, "use.py")
	p.generate("procedures.py", Python, p.procedures)
	p.generate("single.py", Python, p.procedures[:1])
	p.compile("mypy", "--strict", "use.py")
	if printed, err := p.run("python3", "-B", "use.py"); err != nil {
		t.Errorf("%v\n%s", err, printed)
	}
}

func TestMypyFindsMistakesWithoutItsStrictFlags(t *testing.T) {
	p := newProject(t, "use.py")
	if knownbug.Fails(t, 1066, "the wrong lines are") {
		return
	}
	p.generate("procedures.py", Python, p.procedures)
	p.generate("single.py", Python, p.procedures[:1])
	p.compile("mypy", "use.py")
}
