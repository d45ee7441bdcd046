package server

import (
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/halden-market/fletch/internal/shell/raftlog"
)

func TestAHungProxyDrainsItsLogBeforeItExits(t *testing.T) {
	const child = "FLETCH_TEST_HUNG"
	if os.Getenv(child) != "" {
		var queued strings.Builder
		config := Config{Log: slog.New(slog.NewTextHandler(&queued, nil)), DrainLog: func() { fmt.Print(queued.String()) }}
		(&server{config: &config}).endHang()
	}
	cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	cmd.Env = append(os.Environ(), child+"=1")
	if said, err := cmd.Output(); err == nil || !strings.Contains(string(said), "has hung this proxy") {
		t.Errorf("it ends with %v, and has said %q", err, said)
	}
}

func TestAFolderOfAnotherLayoutIsNotSentToJoinItsOldCluster(t *testing.T) {
	hint := explainDisk("data", raftlog.ErrFormat).Error()
	if before, _, _ := strings.Cut(hint, "--join"); !strings.Contains(before, "restore into a new cluster") || !strings.Contains(before, "Only if") {
		t.Errorf("the hint is %q", hint)
	}
}
