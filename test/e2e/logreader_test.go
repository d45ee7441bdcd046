package e2e

import (
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/dev"
)

func TestAProxyOutlivesTheReaderOfItsLog(t *testing.T) {
	t.Parallel()
	dir := folder(t)
	for _, fate := range []string{"gone", "stalled"} {
		t.Run(fate, func(t *testing.T) {
			var ports dev.Ports
			t.Cleanup(ports.Release)
			flags := []string{
				"--data", filepath.Join(dir, fate), "--name", "a", "--region", "north",
				"--plain-http", "--listen", loopback(t, &ports), "--peer-listen", loopback(t, &ports),
			}
			printed, err := exec.Command(binary, append([]string{"init", "--json"}, flags...)...).Output()
			var created map[string]string
			check(t, errors.Join(err, json.Unmarshal(printed, &created)))

			proxy := exec.CommandContext(t.Context(), binary, append([]string{"serve"}, flags...)...)
			proxy.Stderr = unreadPipe(t, fate == "gone")
			check(t, proxy.Start())
			t.Cleanup(func() { _ = proxy.Wait() })
			check(t, exec.CommandContext(within(t), binary, "confirm-disk", "a", "--data", created["data"]).Run())
			admin := connect(t, client.Config{URLs: []string{created["url"]}, Token: created["admin_token"]})
			_, err = admin.Deploy(within(t), "tally", tallySource)
			check(t, err)
		})
	}
}

// unreadPipe is closed at its other end, or else full.
func unreadPipe(t *testing.T, closed bool) *os.File {
	reader, writer, err := os.Pipe()
	check(t, err)
	t.Cleanup(func() { _, _ = reader.Close(), writer.Close() })
	if closed {
		check(t, reader.Close())
		return writer
	}
	check(t, writer.SetWriteDeadline(time.Now().Add(time.Second)))
	_, _ = writer.Write(make([]byte, 4<<20))
	return writer
}
