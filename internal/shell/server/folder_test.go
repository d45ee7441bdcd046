package server

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/shell/raftlog"
)

func TestAFolderThatHasLostOnlyItsCountCanBeSalvaged(t *testing.T) {
	dir := t.TempDir()
	created, err := NewBootstrapConfig(atlas.DefaultSettings(), time.Hour)
	check(t, err)
	check(t, Bootstrap(dir, atlas.JoinRequest{Name: "a", Region: "north", Addr: "127.0.0.1:1", URL: "https://127.0.0.1:2"}, created))
	check(t, os.Remove(filepath.Join(dir, storeFolder, "synced")))
	if _, err := openFolder(dir, nil); !errors.Is(err, raftlog.ErrCorrupt) {
		t.Fatalf("a start on that folder: %v", err)
	}
	salvaged, _, err := ReadFolder(dir)
	check(t, err)
	if salvaged.ProxyNamed("a") == nil {
		t.Error("the salvaged atlas lacks its proxy")
	}
}
