package follow

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/halden-market/fletch/client"
)

func TestAFollowerCutsOnlyItsOwnFile(t *testing.T) {
	for name, changes := range map[string][]client.FeedChange{"before any line": nil, "after a line": {{Key: "a", Version: 1}}} {
		t.Run(name, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "orders.jsonl")
			run := func(cursor string, changes []client.FeedChange) error {
				lines, err := ToFile(path, path+".cursor", "the test")
				if err != nil {
					t.Fatal(err)
				}
				if _, err = lines.Resume(t.Context()); err == nil {
					err = lines.Keep(t.Context(), Step{FeedPage: client.FeedPage{Cursor: cursor, Changes: changes}})
				}
				return errors.Join(err, lines.Close())
			}
			others := strings.Repeat(`{"key":"somebody else's"}`+"\n", 20)
			if err := errors.Join(run("1", changes), run("2", changes), os.WriteFile(path, []byte(others), 0o600)); err != nil {
				t.Fatal(err)
			}
			err := run("3", nil)
			if left, _ := os.ReadFile(path); err == nil || string(left) != others {
				t.Errorf("it ends with %v, and leaves %d of %d bytes", err, len(left), len(others))
			}
		})
	}
}
