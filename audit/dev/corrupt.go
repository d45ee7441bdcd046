package dev

import (
	"bytes"
	"fmt"
	"io/fs"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// A damage spoils one file of a stopped proxy.
type damage struct {
	name  string
	apply func(path string) error
}

var (
	flip = damage{"a flipped bit", rewrite(func(b []byte) []byte {
		b[rand.IntN(written(b))] ^= 1 << rand.IntN(8)
		return b
	})}
	tear = damage{"a zeroed block", rewrite(func(b []byte) []byte {
		from := rand.IntN(written(b)) &^ 4095
		clear(b[from:min(from+4096, len(b))])
		return b
	})}
	shorten = damage{"a lost end", rewrite(func(b []byte) []byte { return b[:rand.IntN(written(b))] })}
	lose    = damage{"the loss", os.RemoveAll}
)

// spoilable has a pattern for each kind of file that a data folder is seen to have.
var spoilable = []string{"*.log", "*.sst", "MANIFEST-*", "proxy.key", "ca.pem"}

// written returns the length of a file without the zeros that were set aside at its end.
func written(b []byte) int { return max(1, len(bytes.TrimRight(b, "\x00"))) }

func rewrite(change func([]byte) []byte) func(string) error {
	return func(path string) error {
		content, err := os.ReadFile(path)
		if err != nil || len(content) == 0 {
			return err
		}
		return os.WriteFile(path, change(content), 0o600)
	}
}

// newest returns the file or folder under dir that matches pattern and was changed last, or "".
func newest(dir, pattern string) (found string) {
	var latest time.Time
	_ = filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
		if match, _ := filepath.Match(pattern, filepath.Base(path)); match && err == nil && info.ModTime().After(latest) {
			found, latest = path, info.ModTime()
		}
		return nil
	})
	return found
}

// corruptEach does one damage to each of those kinds of file in turn: at the hot key's holder,
// unless only another proxy has such a file.
func (c *Cluster) corruptEach(d damage, patterns ...string) {
	for _, pattern := range patterns {
		all := append([]*proxy{c.holder()}, c.shuffled()...)
		p := all[max(0, slices.IndexFunc(all, func(p *proxy) bool { return newest(p.Data, pattern) != "" }))]
		c.corrupt(d, pattern, p, p)
	}
}

// corruptAfterCrash spoils the holder's log while no replica anywhere is sure of itself.
func (c *Cluster) corruptAfterCrash() {
	for _, d := range []damage{flip, shorten} {
		c.corrupt(d, "*.log", c.holder(), c.proxies...)
	}
}

// shortenAllLogs takes the last writes from every disk, in a way that looks like a crash.
func (c *Cluster) shortenAllLogs() {
	c.kill(c.proxies...)
	for _, p := range c.proxies {
		c.note(shorten.apply(newest(p.Data, "*.log")))
	}
	c.start(c.proxies...)
}

// corrupt kills some proxies, and spoils a file of p, which is one of them. Then p may either stop
// and say why, or carry on and give right answers. In the end it gets an empty disk.
func (c *Cluster) corrupt(d damage, pattern string, p *proxy, killed ...*proxy) {
	c.kill(killed...)
	if path := newest(p.Data, pattern); path != "" {
		c.note(d.apply(path))
	} else {
		c.note(fmt.Errorf("%s has no %s to spoil: play this fault after more load", p.Name, pattern))
	}
	before, _ := os.ReadFile(p.Data + ".log")
	c.start(killed...)
	fate := c.fate(p, len(before))
	log.Printf("  %s, after %s of %s, %s", p.Name, d.name, pattern, fate)
	c.erase(p)
	c.start(p)
	c.awaitWhole()
}

// fate waits to see what a proxy makes of its disk, and leaves it stopped. Its log had so many bytes before.
func (c *Cluster) fate(p *proxy, logged int) string {
	ended := func() bool { return !alive(p.PID) }
	if !await(recovery, func() bool { return ended() || c.whole() }) {
		c.note(fmt.Errorf("%s neither stopped nor caught up with a spoilt disk", p.Name))
	}
	if !await(3*time.Second, ended) {
		c.kill(p)
		return "carried on"
	}
	p.PID = 0
	text, _ := os.ReadFile(p.Data + ".log")
	lines := strings.Split(strings.TrimSpace(string(text[logged:])), "\n")
	last := strings.Join(lines[max(0, len(lines)-2):], " ")
	if !strings.Contains(last, "corrupt") && !strings.Contains(last, "damaged") {
		c.note(fmt.Errorf("%s stopped at a spoilt disk without saying so: %s", p.Name, last))
	}
	return "stopped: " + strings.ReplaceAll(last, p.Data, "DATA")
}
