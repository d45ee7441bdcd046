package dev

import (
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/prometheus/procfs"

	"github.com/halden-market/fletch/internal/shell/provenance"
)

// Wipe kills the proxy and erases its data folder. Start brings it back empty.
func (p *Process) Wipe() error {
	p.Kill()
	return os.RemoveAll(p.Data)
}

// CopyData keeps a copy of the data folder for RollBack, in place of any earlier
// one. A running proxy is frozen for the few milliseconds that this takes, so
// the copy is what a snapshot of its disk would hold.
func (p *Process) CopyData() error {
	if err := os.RemoveAll(p.copyPath()); err != nil {
		return err
	}
	if !p.Paused() {
		p.Pause()
		defer p.Resume()
	}
	for deadline := time.Now().Add(10 * time.Second); p.hasRunningThread(); time.Sleep(200 * time.Microsecond) {
		if time.Now().After(deadline) {
			return fmt.Errorf("%s does not hold still for a copy", p.Name)
		}
	}
	return copyFolder(p.Data, p.copyPath())
}

// hasRunningThread reports whether any of the proxy's threads has yet to stop.
func (p *Process) hasRunningThread() bool {
	threads, _ := procfs.AllThreads(p.PID())
	return slices.ContainsFunc(threads, func(thread procfs.Proc) bool {
		stat, err := thread.Stat()
		return err == nil && stat.State != "T" && stat.State != "Z"
	})
}

// RollBack kills the proxy and puts back what CopyData kept. Start brings it back with that old disk.
// It finds no sign of the copy, as after a snapshot of a whole disk.
func (p *Process) RollBack() error {
	if err := p.RestoreFiles(); err != nil {
		return err
	}
	return os.RemoveAll(filepath.Join(p.Data, provenance.NoteFile))
}

// RestoreFiles is RollBack by a tool that copies files, which the proxy can tell from its own.
func (p *Process) RestoreFiles() error {
	if _, err := os.Stat(p.copyPath()); err != nil {
		return fmt.Errorf("%s has no copy to go back to: %w", p.Name, err)
	}
	if err := p.Wipe(); err != nil {
		return err
	}
	return copyFolder(p.copyPath(), p.Data)
}

func copyFolder(from, to string) error {
	return fs.WalkDir(os.DirFS(from), ".", func(path string, entry fs.DirEntry, err error) error {
		source, target := filepath.Join(from, path), filepath.Join(to, path)
		switch {
		case err != nil:
			return err
		case entry.IsDir():
			return os.MkdirAll(target, 0o700)
		case filepath.Ext(path) == ".sst" && os.Link(source, target) == nil:
			// A table that the store knows of never changes, so a link will do.
			return nil
		}
		return copyFile(source, target)
	})
}

func copyFile(from, to string) error {
	source, err := os.Open(from)
	if err != nil {
		return err
	}
	defer func() { _ = source.Close() }()
	target, err := os.OpenFile(to, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	if _, err := io.Copy(target, source); err != nil {
		_ = target.Close()
		return err
	}
	return target.Close()
}
