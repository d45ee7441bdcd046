package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/halden-market/fletch/internal/dev"
	"github.com/halden-market/fletch/internal/shell/provenance"
	"github.com/halden-market/fletch/internal/shell/raftlog"
)

// startAllOn kills all proxies, does something to each one's folder, and starts them again.
func (c *cluster) startAllOn(t *testing.T, change func(*dev.Process) error) {
	for _, p := range c.Processes() {
		p.Kill()
	}
	for _, p := range c.Processes() {
		check(t, change(p))
		check(t, p.Start())
	}
}

// expectOldDisks demands that a key is refused until the status says why, and then too.
func (c *cluster) expectOldDisks(t *testing.T, key string) {
	for range 2 {
		eventually(t, func() error {
			if value, err := c.glance(t, "osaka-1", key); err == nil {
				t.Fatalf("the seat is read as %s", value)
			}
			return c.saysOldDisks(t, "osaka-1")
		})
	}
}

// No witness is left, since every proxy goes back.
func TestRealProxiesThatAreAllOnCopiedFilesStop(t *testing.T) {
	t.Parallel()
	const key = "seat@osaka"
	c := start(t, dev.Options{Regions: 3, Proxies: 2})
	_, err := c.at("osaka-1").Put(within(t), key, "free")
	check(t, err)
	for _, p := range c.Processes() {
		check(t, p.CopyData())
	}
	_, err = c.at("osaka-1").Put(within(t), key, "sold")
	check(t, err)
	c.startAllOn(t, (*dev.Process).RestoreFiles)
	c.expectOldDisks(t, key)
	c.startAllOn(t, func(*dev.Process) error { return nil })
	c.expectOldDisks(t, key)
}

// The copies are of stopped proxies, as after a move to other machines.
func TestRealProxiesOnConfirmedCopiesGoOnAndNeedNobodyNextTime(t *testing.T) {
	t.Parallel()
	const key = "seat@osaka"
	c := start(t, dev.Options{Regions: 3, Proxies: 1})
	_, err := c.at("osaka-1").Put(within(t), key, "sold")
	check(t, err)
	c.startAllOn(t, func(p *dev.Process) error {
		check(t, os.Rename(p.Data, p.Data+".before"))
		return exec.CommandContext(t.Context(), "cp", "-a", p.Data+".before", p.Data).Run()
	})
	c.expectOldDisks(t, key)
	for _, p := range c.Processes() {
		check(t, p.Found(within(t)))
	}
	expectSold := func() error {
		value, err := c.glance(t, "osaka-1", key)
		if err == nil && value != `"sold"` {
			t.Fatalf("the seat is read as %s", value)
		}
		return err
	}
	eventually(t, expectSold)
	for _, p := range c.Processes() {
		eventually(t, func() error { return logged(p, "this data folder has caught up") })
	}
	c.startAllOn(t, func(*dev.Process) error { return nil })
	eventually(t, expectSold)
}

func logged(p *dev.Process, text string) error {
	log, err := os.ReadFile(p.Log)
	if err == nil && !strings.Contains(string(log), text) {
		err = fmt.Errorf("%s has not logged that %s", p.Name, text)
	}
	return err
}

// Bug 2302. The tool keeps no times, writes over the counter, and leaves the note alone.
func TestAStoreThatIsWrittenOverInPlaceIsACopy(t *testing.T) {
	t.Parallel()
	const key = "seat@osaka"
	c := start(t, dev.Options{Regions: 3, Proxies: 1})
	inFolder := func(line string) func(*dev.Process) error {
		return func(p *dev.Process) error {
			command := exec.CommandContext(t.Context(), "sh", "-c", line)
			command.Dir = p.Data
			return command.Run()
		}
	}
	_, err := c.at("osaka-1").Put(within(t), key, "free")
	check(t, err)
	c.startAllOn(t, inFolder(`cp -r store "$PWD.store"`))
	_, err = c.at("osaka-1").Put(within(t), key, "sold")
	check(t, err)
	for _, p := range c.Processes() {
		copied := raftlog.ReadCounter(p.Data + ".store")
		eventually(t, func() error {
			note, err := os.Stat(filepath.Join(p.Data, provenance.NoteFile))
			check(t, err)
			if uint64(note.ModTime().Nanosecond()) <= copied {
				return fmt.Errorf("the note of %s has not passed the copy's count of %d", p.Name, copied)
			}
			return nil
		})
	}
	c.startAllOn(t, inFolder(`find store -type f ! -name synced -delete && cp -r "$PWD.store/." store`))
	c.expectOldDisks(t, key)
}
