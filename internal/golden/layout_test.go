package golden

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/halden-market/fletch/internal/core/format"
)

// layouts has a digest of the formats of each layout. A line must not change once others may have built it.
var layouts = map[string]string{
	"3": "d9d6d9d95b0eb78a",
	"4": "04f5cf089cd892a6",
}

func TestGoldenFilesChangeOnlyWithTheLayout(t *testing.T) {
	if format.Released > 0 {
		t.Skip("cluster versions tell the formats apart")
	}
	paths, err := filepath.Glob(pathOf(t, 1, "*.txt"))
	if err != nil {
		t.Fatal(err)
	}
	sum := sha256.New()
	for _, path := range paths {
		text, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		sum.Write(text)
	}
	switch digest, pinned := fmt.Sprintf("%.8x", sum.Sum(nil)), layouts[format.Layout]; {
	case pinned == "":
		t.Errorf("once `make golden` has run, add %q: %q to layouts", format.Layout, digest)
	case pinned != digest:
		t.Error("the formats have changed, so earlier builds would misread them: add 1 to format.Layout, and run `make golden`")
	}
}
