package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/halden-market/fletch/internal/dev"
)

// killImport runs an import slowly, and kills it once it has saved some progress. It returns the last key of that.
func killImport(t *testing.T, env []string, command, path string) string {
	slow := exec.Command(binary, strings.Fields(command+" --rate 5")...)
	slow.Env = append(os.Environ(), env...)
	check(t, slow.Start())
	defer func() { _ = slow.Process.Kill() }()
	var state struct {
		Done int
		Last struct{ Key string }
	}
	read := func() error {
		if text, _ := os.ReadFile(path + ".progress"); json.Unmarshal(text, &state) != nil || state.Done < 2 {
			return errors.New("the import does not advance")
		}
		return nil
	}
	eventually(t, read)
	check(t, slow.Process.Kill())
	_ = slow.Wait()
	check(t, read())
	return state.Last.Key
}

func TestAnImportKnowsItsClusterWhateverBecameOfItsKeys(t *testing.T) {
	t.Parallel()
	small := dev.Options{Regions: 3, Proxies: 1, NoDelays: true}
	own, other := start(t, small).admin(), start(t, small).admin()
	path, table := filepath.Join(t.TempDir(), "vouchers.csv"), "code\n"
	for i := range 600 {
		table += fmt.Sprintln(i)
	}
	check(t, os.WriteFile(path, []byte(table), 0o600))
	command := "import " + path + " --key voucher/{code}"
	last := killImport(t, own.env, command, path)

	other.types("put "+last+" 1", 0, "")
	other.types(command, 1, "into another cluster")
	own.types("delete "+last, 0, "")
	own.types(command, 0, "")
	own.types("get "+last, 1, "")
	own.types("get voucher/599", 0, "599")
}
