package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/dev/loopback"
)

func TestStrangersCannotUseUpTheFilesThatTheDiskNeeds(t *testing.T) {
	t.Parallel()
	const files = 3000
	dir := folder(t)
	clients, peers := loopback.ForTest(t), loopback.ForTest(t)
	flags := []string{"--data", filepath.Join(dir, "a"), "--name", "a", "--region", "north", "--plain-http", "--listen", clients, "--peer-listen", peers}
	printed, err := exec.Command(binary, append([]string{"init", "--json"}, flags...)...).Output()
	var created map[string]string
	check(t, errors.Join(err, json.Unmarshal(printed, &created)))
	serve := []string{"sh", "-c", fmt.Sprintf(`ulimit -n %d && exec "$@"`, files), "sh", binary, "serve", "--max-connections", "100000"}
	background(t, filepath.Join(dir, "a.log"), nil, append(serve, flags...)...)
	check(t, exec.Command(binary, "confirm-disk", "a", "--data", created["data"]).Run())
	admin := connect(t, client.Config{URLs: []string{created["url"]}, Token: created["admin_token"]})
	deploy := func(padding int) {
		_, err := admin.Deploy(t.Context(), "tally", tallySource+"\n#"+strings.Repeat("x", padding))
		check(t, err)
	}
	deploy(0)

	// The peer port goes first, while the proxy still has the files to let all in.
	flood(t, peers, 1100)
	flood(t, clients, files)
	for i := range 30 { // enough for the store to need more files
		deploy(200_000 + i)
	}
}

// flood opens connections that say nothing until the test ends.
func flood(t *testing.T, addr string, connections int) {
	for range connections {
		c, err := net.Dial("tcp", addr)
		check(t, err)
		t.Cleanup(func() { _ = c.Close() })
	}
}
