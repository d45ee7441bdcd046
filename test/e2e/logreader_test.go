package e2e

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/dev/loopback"
)

func TestAProxyOutlivesTheReaderOfItsLog(t *testing.T) {
	t.Parallel()
	dir := folder(t)
	for _, fate := range []string{"gone", "stalled"} {
		t.Run(fate, func(t *testing.T) {
			flags := []string{
				"--data", filepath.Join(dir, fate), "--name", "a", "--region", "north",
				"--plain-http", "--listen", loopback.ForTest(t), "--peer-listen", loopback.ForTest(t),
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

func TestAProxyWaitsForItsLogBeforeItExits(t *testing.T) {
	t.Parallel()
	dir := filepath.Join(folder(t), "a")
	flags := []string{"--data", dir, "--name", "a", "--region", "north", "--listen", loopback.ForTest(t), "--peer-listen", loopback.ForTest(t)}
	check(t, exec.Command(binary, append([]string{"init"}, flags...)...).Run())
	reader, writer := fullPipe(t)
	proxy := exec.CommandContext(within(t), binary, append([]string{"serve"}, flags...)...)
	proxy.Stderr = writer
	check(t, errors.Join(proxy.Start(), writer.Close()))
	t.Cleanup(func() { _ = proxy.Wait() })
	check(t, exec.CommandContext(within(t), binary, "confirm-disk", "a", "--data", dir).Run())
	check(t, proxy.Process.Signal(os.Interrupt))
	time.Sleep(2 * time.Second) // in which it would have ended
	log, err := io.ReadAll(reader)
	if check(t, err); !bytes.Contains(log, []byte("msg=stopped")) {
		t.Errorf("the log is %q", bytes.Trim(log, "\x00"))
	}
}

func fullPipe(t *testing.T) (reader, writer *os.File) {
	reader, writer, err := os.Pipe()
	check(t, err)
	t.Cleanup(func() { _, _ = reader.Close(), writer.Close() })
	check(t, writer.SetWriteDeadline(time.Now().Add(time.Second)))
	_, _ = writer.Write(make([]byte, 4<<20))
	return reader, writer
}

// unreadPipe is closed at its other end, or else full.
func unreadPipe(t *testing.T, closed bool) *os.File {
	reader, writer := fullPipe(t)
	if closed {
		check(t, reader.Close())
	}
	return writer
}
