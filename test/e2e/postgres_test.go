//go:build slow

package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"
)

// database is a PostgreSQL server that has only a socket in a folder of its own.
type database struct {
	t             *testing.T
	url           string
	programs, dir string
	as            *syscall.SysProcAttr
	server        *exec.Cmd
}

// postgres starts a server, and returns its URL.
func postgres(t *testing.T) string { return startDatabase(t).url }

func startDatabase(t *testing.T, settings ...string) *database {
	d := newDatabase(t)
	d.run("initdb", "--pgdata=data", "--no-sync", "--locale=C", "--encoding=UTF8", "--username=fletch", "--auth=trust")
	d.start(settings...)
	return d
}

// startStandby starts a server that follows this one.
func (d *database) startStandby() *database {
	standby := newDatabase(d.t)
	standby.run("pg_basebackup", "--pgdata=data", "--no-sync", "--checkpoint=fast", "--write-recovery-conf", "--host="+d.dir, "--username=fletch")
	standby.start()
	return standby
}

func newDatabase(t *testing.T) *database {
	programs, _ := filepath.Glob("/usr/lib/postgresql/*/bin")
	if len(programs) == 0 {
		t.Fatal("this needs Debian's postgresql")
	}
	dir, err := os.MkdirTemp("/tmp", "fletch-postgres") // $TMPDIR may be closed to the server's user, or too long for a socket
	check(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(dir) })
	d := &database{t: t, url: fmt.Sprintf("postgres:///postgres?host=%s&user=fletch", dir), programs: programs[0], dir: dir, as: &syscall.SysProcAttr{}}
	if os.Geteuid() == 0 { // which PostgreSQL refuses to be
		nobody, err := user.Lookup("nobody")
		check(t, err)
		id, _ := strconv.Atoi(nobody.Uid)
		d.as.Credential = &syscall.Credential{Uid: uint32(id), Gid: uint32(id)}
		check(t, os.Chown(dir, id, id))
	}
	t.Cleanup(d.crash)
	return d
}

func (d *database) run(program string, args ...string) {
	if output, err := d.command(program, args...).CombinedOutput(); err != nil {
		d.t.Fatalf("%v: %s", err, output)
	}
}

func (d *database) command(program string, args ...string) *exec.Cmd {
	cmd := exec.Command(filepath.Join(d.programs, program), args...)
	cmd.Dir, cmd.SysProcAttr = d.dir, d.as
	return cmd
}

func (d *database) start(settings ...string) {
	args := []string{"-D", "data", "-k", d.dir, "-c", "listen_addresses="}
	for _, setting := range settings {
		args = append(args, "-c", setting)
	}
	d.server = d.command("postgres", args...)
	check(d.t, d.server.Start())
	eventually(d.t, func() error { return d.command("pg_isready", "-h", d.dir, "-U", "fletch").Run() })
}

// crash ends all of the server's processes at once. What they have not written is lost.
func (d *database) crash() {
	if d.server != nil && d.server.Process != nil {
		_ = d.server.Process.Signal(syscall.SIGQUIT)
		_ = d.server.Wait()
	}
}
