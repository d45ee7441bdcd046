package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// TestTheReadmesCommandsWork does what a new user would, in a copy of the sources.
func TestTheReadmesCommandsWork(t *testing.T) {
	t.Parallel()
	readme, err := os.ReadFile("../../README.md")
	check(t, err)
	dir := copyOfSources(t)
	for _, target := range []string{"test", "dev"} {
		if !strings.Contains(string(readme), "\nmake "+target+" ") {
			t.Fatalf("the README does not say to make %s", target)
		}
	}
	shell(t, dir, "make --dry-run test && make build")

	// Ctrl-C reaches all that make has started. A signal to make alone does not,
	// so the test runs the target's last command itself.
	recipe := strings.Split(shell(t, dir, "make --dry-run --no-print-directory dev"), "\n")
	log := filepath.Join(dir, "dev.log")
	background(t, log, nil, "sh", "-c", `cd "$0" && exec `+recipe[len(recipe)-1], dir)
	var curl string
	eventually(t, func() error {
		printed, _ := os.ReadFile(log)
		curl = curlLine.FindString(string(printed))
		if curl == "" {
			return fmt.Errorf("make dev has printed only:\n%s", printed)
		}
		return nil
	})

	examples := examplesIn(string(readme))
	if len(examples) == 0 {
		t.Fatal("the README has no examples")
	}
	if _, err := exec.LookPath("curl"); err == nil {
		examples = append(examples, example{curl, `…"total":12000…`})
	}
	for _, e := range examples {
		if printed := shell(t, dir, e.command); !e.matches(printed) {
			t.Errorf("%s\nprinted\n%s\nand the README says\n%s", e.command, printed, e.output)
		}
	}
}

func copyOfSources(t *testing.T) string {
	dir := folder(t)
	for _, name := range []string{"Makefile", "go.mod", "go.sum", "client", "cmd", "examples", "internal", "lab", "library"} {
		shell(t, "../..", fmt.Sprintf("cp -R %s %q", name, dir))
	}
	return dir
}

func shell(t *testing.T, dir, script string) string {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), "sh", "-ec", script)
	cmd.Dir = dir
	printed, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v\n%s", script, err, printed)
	}
	return strings.TrimSpace(string(printed))
}

// example is a command and what it prints, in which … stands for anything.
type example struct{ command, output string }

func (e example) matches(printed string) bool {
	pattern := strings.ReplaceAll(regexp.QuoteMeta(strings.TrimSpace(e.output)), "…", ".*")
	return regexp.MustCompile(`(?s)^` + pattern + `$`).MatchString(printed)
}

// examplesIn reads the console blocks. A command starts with "$ ", and goes on in indented lines.
func examplesIn(markdown string) (examples []example) {
	for _, block := range regexp.MustCompile("(?s)```console\n(.*?)```").FindAllStringSubmatch(markdown, -1) {
		for line := range strings.Lines(block[1]) {
			if command, starts := strings.CutPrefix(line, "$ "); starts {
				examples = append(examples, example{command: command})
			} else if last := &examples[len(examples)-1]; strings.HasPrefix(line, "    ") && last.output == "" {
				last.command += line
			} else {
				last.output += line
			}
		}
	}
	return examples
}
