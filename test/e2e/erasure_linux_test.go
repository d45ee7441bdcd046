package e2e

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"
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

// eraseEverywhere has more time than one step of a test, since it waits for every proxy in turn.
func (c *cluster) eraseEverywhere(via, key string) {
	ctx, cancel := context.WithTimeout(c.t.Context(), time.Duration(len(c.Processes()))*longestWait)
	defer cancel()
	cmd := exec.CommandContext(ctx, binary, "erase", key, "--wait")
	cmd.Env = append(os.Environ(), c.terminal(via, c.Token).env...)
	if said, err := cmd.CombinedOutput(); err != nil || !bytes.Contains(said, []byte("the files and the memory of every proxy")) {
		c.t.Errorf("the erasure of %s ends with %v and %s", key, err, said)
	}
}

// Bug 1300.
func TestAnErasedKeyIsInNoProxysMemory(t *testing.T) {
	t.Parallel()
	c := forgetful(t)
	c.admin().types("feed create all", 0, "")
	erased, kept := c.spread("customer/77"), c.spread("customer/78")
	check(t, os.Remove(filepath.Join(c.options.Dir, "join-token"))) // a restart reads no setting again
	c.eraseEverywhere(c.Processes()[0].Name, "customer/77")
	c.admin().types("history customer/77", 0, "(erased)")
	if left, control := c.copiesInMemory(erased), c.copiesInMemory(kept); left > 0 || control == 0 {
		t.Errorf("the proxies have %d copies of the erased value, and %d of another", left, control)
	}
}

func TestTheRestartsOfTwoErasuresUnderLoadFailNoOperation(t *testing.T) {
	t.Parallel()
	c := forgetful(t)
	l := c.load()
	var commands sync.WaitGroup
	for _, p := range c.Processes()[:2] {
		commands.Go(func() { c.eraseEverywhere(p.Name, "customer/"+p.Name) })
	}
	commands.Wait()
	l.finish()
	for _, p := range c.Processes() {
		if !p.Running() {
			t.Errorf("the parent of %s has seen it exit", p.Name)
		}
	}
}
