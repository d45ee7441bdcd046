//go:build slow

package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
)

// postgres starts a server that has only a socket in a folder of its own, and returns its URL.
func postgres(t *testing.T) string {
	programs, _ := filepath.Glob("/usr/lib/postgresql/*/bin")
	if len(programs) == 0 {
		t.Fatal("this needs Debian's postgresql")
	}
	dir, err := os.MkdirTemp("", "fletch-postgres")
	check(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(dir) })
	as := &syscall.SysProcAttr{}
	if os.Geteuid() == 0 { // which PostgreSQL refuses to be
		nobody, err := user.Lookup("nobody")
		check(t, err)
		id, _ := strconv.Atoi(nobody.Uid)
		as.Credential = &syscall.Credential{Uid: uint32(id), Gid: uint32(id)}
		check(t, os.Chown(dir, id, id))
	}
	command := func(program string, args ...string) *exec.Cmd {
		cmd := exec.Command(filepath.Join(programs[0], program), args...)
		cmd.Dir, cmd.SysProcAttr = dir, as
		return cmd
	}
	if output, err := command("initdb", "--pgdata=data", "--no-sync", "--locale=C", "--encoding=UTF8", "--username=fletch", "--auth=trust").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	server := command("postgres", "-D", "data", "-k", dir, "-c", "listen_addresses=")
	check(t, server.Start())
	t.Cleanup(func() {
		_ = server.Process.Signal(syscall.SIGQUIT)
		_ = server.Wait()
	})
	eventually(t, func() error { return command("pg_isready", "-h", dir, "-U", "fletch").Run() })
	return fmt.Sprintf("postgres:///postgres?host=%s&user=fletch", dir)
}

func TestATableEqualsABackupAfterARoughDay(t *testing.T) {
	t.Parallel()
	lab := filepath.Join(t.TempDir(), "fletch-lab")
	if output, err := exec.Command("go", "build", "-C", "../../lab", "-o", lab, "./cmd/fletch-lab").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	args := strings.Fields("run ../../workloads/rough-day.json --regions 4 --proxies 3 --scale 0.004 --seconds 0.4 --shop plain --feed")
	output, err := exec.CommandContext(t.Context(), lab, append(args, "--feed-to", postgres(t), "--fletch", binary, "--dir", t.TempDir())...).CombinedOutput()
	if err != nil || !strings.Contains(string(output), "rows equal a backup") {
		t.Errorf("the lab ends with %v", err)
	}
	t.Logf("%s", output)
}
