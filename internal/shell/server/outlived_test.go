package server

import (
	"os"
	"path/filepath"
	"testing"
)

func TestANewProxyInheritsNoDataFromAnOutlivedDisk(t *testing.T) {
	dir := t.TempDir()
	for _, name := range []string{storeFolder, feedsFolder, erasuresFile} {
		if err := os.WriteFile(filepath.Join(dir, name), nil, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	err := setAside(dir)
	if left, _ := os.ReadDir(dir); err != nil || len(left) != 1 {
		t.Errorf("the folder has %v, after %v", left, err)
	}
}
