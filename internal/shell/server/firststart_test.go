package server

import (
	"os"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/shell/clock"
)

func TestOnlyTheFolderThatWasJustMadeHasAFirstStart(t *testing.T) {
	dir, copied, boot := t.TempDir(), t.TempDir(), clock.Boot()
	check(t, allowFirstStart(dir))
	check(t, os.CopyFS(copied, os.DirFS(dir)))
	now := time.Now()
	if !isFirstStart(dir, boot, now) {
		t.Fatal("the original has none")
	}
	if isFirstStart(copied, boot, now) {
		t.Error("a copy has one")
	}
	if isFirstStart(dir, "another boot", now) {
		t.Error("an image of the disk has one")
	}
	if isFirstStart(dir, boot, now.Add(2*firstStartWithin)) {
		t.Error("an old snapshot has one")
	}
	check(t, endFirstStart(dir))
	if isFirstStart(dir, boot, now) {
		t.Error("the original has a second")
	}
}
