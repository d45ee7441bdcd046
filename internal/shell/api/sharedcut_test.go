package api

import (
	"net/http"
	"testing"

	"github.com/halden-market/fletch/internal/core/atlas"
)

func TestABackupMayShareItsCutWithASnapshot(t *testing.T) {
	h := start(t, Config{})
	h.edit(func(a *atlas.Atlas) {
		a.Cuts = []atlas.Cut{{ID: atlas.SnapshotCutID("ABCDEFGHIJKLMNOPQRSTUVWXYZ"), Number: 1}, {ID: "backup", Number: 1}}
	})
	h.expect(h.send("GET /v1/parts?cut=1&shelf=1&from=0", ""), http.StatusServiceUnavailable, "or not yet")
}
