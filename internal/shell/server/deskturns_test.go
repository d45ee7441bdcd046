package server

import (
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/shell/pki"
)

// Bug 1061.
func TestCommandsOnOneFolderTakeTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		confirmed := make(chan string, 10)
		desk := tokenDesk{dir: t.TempDir(), thisRun: "first", log: slog.New(slog.DiscardHandler), stats: noStats, confirmDisk: func(names []string, _ node.Runs, _ time.Duration) error {
			confirmed <- names[0]
			return nil
		}}
		for _, err := range []error{os.Chmod(desk.dir, 0o700), os.WriteFile(filepath.Join(desk.dir, pki.KeyFile), nil, 0o600)} {
			if err != nil {
				t.Fatal(err)
			}
		}
		go desk.run(t.Context())
		var commands sync.WaitGroup
		for range 3 {
			commands.Go(func() {
				if err := RequestDiskConfirmation(t.Context(), desk.dir, "osaka-1"); err != nil {
					t.Error(err)
				}
			})
		}
		if commands.Wait(); len(confirmed) != 3 {
			t.Errorf("%d of 3 commands were carried out", len(confirmed))
		}
	})
}
