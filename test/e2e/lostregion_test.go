package e2e

import (
	"fmt"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/halden-market/fletch/internal/dev"
)

// After a power cut without one region no token is taken. The status's one command must work as it is printed.
func TestTheCommandThatIsPrintedAfterAPowerCutWithoutARegionWorks(t *testing.T) {
	t.Parallel()
	c := powerCutWithoutTokyo(t)
	var printed [][]byte
	eventually(t, func() error {
		output, _ := exec.CommandContext(within(t), binary, "status", "--cluster", c.ManifestPath(), "--via", "seoul-1").CombinedOutput()
		if printed = regexp.MustCompile(`(?m)^ +fletch (confirm-disk osaka-1 osaka-2 seoul-1 seoul-2 .*)$`).FindSubmatch(output); printed == nil {
			return fmt.Errorf("the status has no command for all four: %s", output)
		}
		return nil
	})
	command := exec.CommandContext(within(t), "sh", "-c", `"$0" `+string(printed[1]), binary)
	command.Dir = t.TempDir()
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%s: %v: %s", printed[1], err, output)
	}
	expectKept(t, c)
}

func TestAllDisksAreConfirmedAfterAReview(t *testing.T) {
	t.Parallel()
	c := powerCutWithoutTokyo(t)
	confirm := func(typed string, flags ...string) (string, error) {
		command := exec.CommandContext(within(t), binary, append([]string{"confirm-disk", "--all", "--data", c.Process("seoul-1").Data}, flags...)...)
		command.Stdin = strings.NewReader(typed + "\n")
		output, err := command.CombinedOutput()
		return string(output), err
	}
	eventually(t, func() error {
		output, err := confirm("no", "--except", "osaka-2")
		if err == nil || !strings.Contains(output, "  osaka-1 seoul-1 seoul-2\n") || !strings.Contains(output, "  tokyo-1 tokyo-2\n") {
			return fmt.Errorf("the review is not shown, or does not stop: %s", output)
		}
		return nil
	})
	if output, err := confirm("confirm 4", "--except", "osaka-9"); err == nil {
		t.Fatalf("an unknown name is passed over: %s", output)
	}
	if output, err := confirm("confirm 4"); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	expectKept(t, c)
}

func powerCutWithoutTokyo(t *testing.T) *cluster {
	t.Helper()
	c := start(t, dev.Options{Regions: 3, Proxies: 2})
	check(t, c.WriteManifest())
	_, err := c.at("tokyo-1").Put(within(t), "kept@tokyo", "before")
	check(t, err)
	survivors := []string{"osaka-1", "osaka-2", "seoul-1", "seoul-2"}
	for _, name := range append(survivors, "tokyo-1", "tokyo-2") {
		c.Process(name).Kill()
	}
	for _, name := range survivors {
		check(t, c.Process(name).Start())
	}
	return c
}

func expectKept(t *testing.T, c *cluster) {
	t.Helper()
	eventually(t, func() error {
		_, err := c.at("osaka-2").Get(within(t), "kept@tokyo")
		return err
	})
	expect(t, c.at("osaka-2"), "kept@tokyo", `"before"`)
}
