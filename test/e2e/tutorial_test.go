package e2e

import (
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/halden-market/fletch/internal/dev/loopback"
)

// pageReader does what a page of the manual says, in an empty folder.
type pageReader struct {
	t   *testing.T
	dir string
	env []string
}

func newPageReader(t *testing.T) *pageReader {
	python, err := filepath.Abs("../../clients/python")
	check(t, err)
	return &pageReader{t, folder(t), []string{"PATH=" + filepath.Dir(binary) + ":" + os.Getenv("PATH"), "PYTHONPATH=" + python, "PYTHONDONTWRITEBYTECODE=1"}}
}

var pageBlock = regexp.MustCompile("(?s)```(?:console\n|python\n# (\\S+)\n)(.*?)```")

// follow adds each block of code to its file, and runs the commands.
func (r *pageReader) follow(page string) {
	for _, block := range pageBlock.FindAllStringSubmatch(page, -1) {
		for _, e := range examplesIn(block[0]) {
			r.run(e)
		}
		if name := block[1]; name != "" {
			file, err := os.OpenFile(filepath.Join(r.dir, name), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
			check(r.t, err)
			_, err = file.WriteString(block[2])
			check(r.t, errors.Join(err, file.Close()))
		}
	}
}

// onlyLooks matches the commands that show what happens in the background, and may have to be repeated.
var onlyLooks = regexp.MustCompile(`^(tail|fletch follow-ups list) `)

func (r *pageReader) run(e example) {
	try := func() error {
		cmd := exec.CommandContext(within(r.t), "sh", "-ec", e.command)
		cmd.Dir, cmd.Env = r.dir, append(os.Environ(), r.env...)
		printed, err := cmd.CombinedOutput()
		if (err != nil) != strings.Contains(e.output, "rejected") || !e.matches(strings.TrimSpace(string(printed))) {
			return errors.Join(err, fmt.Errorf("%sprinted\n%s\nand the page says\n%s", e.command, printed, e.output))
		}
		return nil
	}
	if command, lasts := strings.CutSuffix(e.command, " &\n"); lasts {
		r.start(command)
	} else if onlyLooks.MatchString(e.command) {
		eventually(r.t, try)
	} else {
		check(r.t, try())
	}
}

func (r *pageReader) start(command string) (log string) {
	log = filepath.Join(r.dir, strings.Fields(command)[1]+".out")
	background(r.t, log, r.env, "sh", "-c", `cd "$0" && exec `+command, r.dir)
	return log
}

func manualPage(t *testing.T, name string) string {
	page, err := os.ReadFile("../../docs/" + name)
	check(t, err)
	return string(page)
}

func TestTheTutorialLeadsToAWorkingShop(t *testing.T) {
	t.Parallel()
	r := newPageReader(t)
	before, after, found := strings.Cut(manualPage(t, "tutorial.md"), "run `fletch dev`")
	if !found {
		t.Fatal("the tutorial starts no cluster")
	}
	r.follow(before)

	log := r.start("fletch dev --port " + strconv.Itoa(firstTestPort()))
	eventually(t, func() error {
		printed, _ := os.ReadFile(log)
		address := regexp.MustCompile(`Storefront:\s+(\S+)\n`).FindSubmatch(printed)
		if address == nil {
			return fmt.Errorf("fletch dev has printed only:\n%s", printed)
		}
		r.env = append(r.env, "STOREFRONT="+string(address[1]))
		return nil
	})
	_, port, err := net.SplitHostPort(loopback.ForTest(t))
	check(t, err)
	r.follow(strings.ReplaceAll(after, "8099", port))
	if _, err := exec.LookPath("mypy"); err == nil {
		r.run(example{"mypy --strict webhook.py seatmap.py", "Success…"})
	}
}

// followRecipes runs a page's procedures with their tests, which the page leaves out.
func followRecipes(t *testing.T, name string) {
	tests, err := os.ReadFile("testdata/recipes/" + name)
	check(t, err)
	newPageReader(t).follow(manualPage(t, name) + string(tests))
}

func TestThePageOnModellingWorks(t *testing.T) {
	t.Parallel()
	followRecipes(t, "modelling.md")
}

func TestTheRecipesForAShopsDataRunAsPrinted(t *testing.T) {
	t.Parallel()
	followRecipes(t, "shop-data.md")
}
