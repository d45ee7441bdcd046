package e2e

import (
	"bytes"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/halden-market/fletch/internal/knownbug"
)

// copiesInMemory counts some text in all that the cluster's proxies can write to.
func (c *cluster) copiesInMemory(text string) (copies int) {
	for _, p := range c.Processes() {
		maps, err := os.ReadFile(fmt.Sprintf("/proc/%d/maps", p.PID()))
		check(c.t, err)
		memory, err := os.Open(fmt.Sprintf("/proc/%d/mem", p.PID()))
		if os.IsPermission(err) {
			c.t.Skip(err)
		}
		check(c.t, err)
		for line := range strings.Lines(string(maps)) {
			var from, to int64
			if _, err := fmt.Sscanf(line, "%x-%x rw", &from, &to); err == nil {
				data := make([]byte, to-from)
				n, _ := memory.ReadAt(data, from) // the kernel's own mappings cannot be read
				copies += bytes.Count(data[:n], []byte(text))
			}
		}
		check(c.t, memory.Close())
	}
	return copies
}

func TestAnErasedKeyIsInNoMemoryAfterARollingRestart(t *testing.T) {
	t.Parallel()
	c := forgetful(t)
	c.admin().types("feed create all", 0, "")
	erased, kept := c.spread("customer/77"), c.spread("customer/78")
	c.admin().types("erase customer/77 --wait --timeout 2m", 0, "")
	for _, p := range c.Processes() {
		check(t, p.Terminate(within(t)))
		check(t, p.Start())
		c.settle()
	}
	c.admin().types("history customer/77", 0, "(erased)")
	if left, control := c.copiesInMemory(erased), c.copiesInMemory(kept); left > 0 || control == 0 {
		t.Errorf("the proxies have %d copies of the erased value, and %d of another", left, control)
	}
}

func TestAnErasedKeyIsInNoMemoryOfProxiesThatRunOn(t *testing.T) {
	t.Parallel()
	if knownbug.MayFail(t, 1300, `still have \d+ copies`) {
		return
	}
	t.Run("a dump", func(t *testing.T) { // where that is forbidden only this skips, as a marked test may not
		c := forgetful(t)
		erased := c.spread("customer/77")
		c.admin().types("erase customer/77 --wait --timeout 2m", 0, "")
		if left := c.copiesInMemory(erased); left > 0 {
			t.Errorf("the proxies still have %d copies of the erased value", left)
		}
	})
}
