package e2e

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/halden-market/fletch/client"
)

func TestABackupIsPrivateAndARehearsalHasNoEndpoints(t *testing.T) {
	t.Parallel()
	old, dir := sixProxies(t), filepath.Join(t.TempDir(), "backup")
	endpoint, err := old.at(old.Processes()[0].Name).PutEndpoint(within(t), client.Endpoint{Name: "warehouse", URL: "https://warehouse.invalid"})
	check(t, err)
	old.admin().types("put k 1", 0, "")
	old.admin().types("backup "+dir, 0, "")
	old.Stop()

	var all strings.Builder
	check(t, filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
		check(t, err)
		if info.Mode().Perm()&0o077 != 0 {
			t.Errorf("%s has the mode %v", path, info.Mode())
		}
		if info.IsDir() {
			return nil
		}
		content, err := os.ReadFile(path)
		all.Write(content)
		return err
	}))
	for text, want := range map[string]bool{endpoint.URL: true, endpoint.Secret: false, old.Token: false} {
		if got := strings.Contains(all.String(), text); got != want {
			t.Errorf("whether the backup has %q is %v", text, got)
		}
	}

	admin := sixProxies(t).admin()
	admin.types("restore --no-endpoints "+dir, 0, "")
	admin.types("get k", 0, "1")
	if list := admin.types("endpoint list", 0, ""); strings.Contains(list, "warehouse") {
		t.Errorf("the rehearsal has the endpoints\n%s", list)
	}
}
