package dev

import (
	"os"
	"path/filepath"
	"testing"
	"time"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// busy stands in for a proxy: it burns CPU and keeps appending to its data.
func busy(t *testing.T) *Process {
	dir := t.TempDir()
	p := &Process{site: &Site{}, Data: filepath.Join(dir, "data"), Log: filepath.Join(dir, "log")}
	p.Argv = []string{"sh", "-c", `while :; do echo x >> "$0/file"; done`, p.Data}
	check(t, os.Mkdir(p.Data, 0o700))
	check(t, p.Start())
	t.Cleanup(p.Kill)
	return p
}

func until(t *testing.T, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("never saw %s", what)
		}
	}
}

func TestCPUTimeCarriesOverARestart(t *testing.T) {
	p := busy(t)
	until(t, "CPU time", func() bool { return p.Usage().CPU >= 50*time.Millisecond })
	first := p.Usage()
	p.Kill()
	check(t, p.Start())
	if second := p.Usage(); first.RSS == 0 || second.CPU < first.CPU {
		t.Errorf("%+v was followed by %+v", first, second)
	}
}

func TestRollBackRestoresTheCopy(t *testing.T) {
	p := busy(t)
	size := func(dir string) int {
		content, _ := os.ReadFile(filepath.Join(dir, "file"))
		return len(content)
	}
	until(t, "data", func() bool { return size(p.Data) > 0 })
	check(t, p.CopyData())
	copied := size(p.copyPath())
	until(t, "more data", func() bool { return size(p.Data) > copied })
	check(t, p.RollBack())
	if p.Running() || copied == 0 || size(p.Data) != copied {
		t.Errorf("a copy of %d bytes came back with %d", copied, size(p.Data))
	}
}
