//go:build slow

package e2e

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/core/followup"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/dev"
	"github.com/halden-market/fletch/internal/shell/jsonl"
)

// The import would fit twelve such proxies with room to spare. It takes about 3 GiB.
func TestAnImportThatWasShortOfMemoryFinishesAsItsErrorSays(t *testing.T) {
	var lines bytes.Buffer
	for n := range 70_000 {
		fmt.Fprintf(&lines, `{"key":"k%d","value":"%02000d"}`+"\n", n, 0)
	}
	items := filepath.Join(t.TempDir(), "items.jsonl")
	check(t, os.WriteFile(items, lines.Bytes(), 0o600))
	c := start(t, dev.Options{Regions: 3, Proxies: 2, NoDelays: true, Args: []string{"--memory", "512MiB"}})
	c.admin().types("restore "+items, 1, "add some, and run the restore again")
	for _, region := range []string{"osaka", "tokyo", "seoul", "osaka", "tokyo", "seoul"} {
		_, err := c.Join(region)
		check(t, err)
	}
	c.settle()
	for range 4 {
		if time.Sleep(15 * time.Second); endsWell(c.admin(), "restore "+items) {
			return
		}
	}
	t.Error("with twice the proxies, the cluster stays closed")
}

// All keys name Osaka, which has one shelf. Calls that run, and parcels, can fill one like this.
func TestABackupOfAShelfWithMoreFollowUpsThanClientsMayAddIsRestored(t *testing.T) {
	tomorrow := object.Millis(time.Now().Add(24 * time.Hour).UnixMilli())
	var lines []byte
	for n := range uint64(followup.MaxOnShelf/100 + 500) {
		o := &jsonl.Object{Restored: wire.Restored{Key: object.Key(fmt.Sprintf("k%d@osaka", n))}}
		for i := range uint64(100) {
			message := &object.Message{Endpoint: "bank", Value: []byte("1")}
			o.FollowUps = append(o.FollowUps, &object.FollowUp{ID: object.NewOpID(tomorrow+object.Millis(n), i, 0), Message: message})
		}
		var err error
		lines, err = jsonl.Append(lines, o)
		check(t, err)
	}
	items := filepath.Join(t.TempDir(), "items.jsonl")
	check(t, os.WriteFile(items, lines, 0o600))
	options := dev.Options{Regions: 3, Proxies: 1, NoDelays: true, Args: []string{"--memory", "4GiB"}}
	old, folder := start(t, options).admin(), filepath.Join(t.TempDir(), "backup")
	old.types("restore "+items, 0, "")
	old.types("backup "+folder, 0, "")
	c := start(t, options)
	c.admin().types("restore "+folder, 0, "")
	page, err := c.at("osaka-1").ListFollowUps(within(t), client.Pending, "", 0)
	if err != nil || page.Pending != followup.MaxOnShelf+50_000 {
		t.Errorf("%d are pending: %v", page.Pending, err)
	}
}
