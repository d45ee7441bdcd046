package rig

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
)

// Postgres is a server that has only a socket, in a folder of its own.
type Postgres struct {
	programs, dir string
	as            *syscall.Credential
	server        *exec.Cmd
}

// PostgresPrograms is the folder of Debian's, or nothing.
func PostgresPrograms() string {
	found, _ := filepath.Glob("/usr/lib/postgresql/*/bin")
	return append(found, "")[0]
}

// NewPostgres makes an empty database. The caller closes it, also after an error.
func NewPostgres(programs string) (p *Postgres, err error) {
	p = &Postgres{programs: programs}
	if p.dir, err = os.MkdirTemp("/tmp", "promise-postgres"); err != nil { // $TMPDIR may be too long for a socket
		return p, err
	}
	if os.Geteuid() == 0 { // which PostgreSQL refuses to be
		const nobody = 65534
		p.as = &syscall.Credential{Uid: nobody, Gid: nobody}
		if err := os.Chown(p.dir, nobody, nobody); err != nil {
			return p, err
		}
	}
	if said, err := p.command("initdb", "--pgdata=data", "--no-sync", "--locale=C", "--username=fletch", "--auth=trust").CombinedOutput(); err != nil {
		return p, fmt.Errorf("%w: %s", err, said)
	}
	return p, nil
}

func (p *Postgres) command(program string, args ...string) *exec.Cmd {
	cmd := exec.Command(filepath.Join(p.programs, program), args...)
	cmd.Dir, cmd.SysProcAttr = p.dir, &syscall.SysProcAttr{Credential: p.as}
	return cmd
}

// URL is for the command line.
func (p *Postgres) URL() string { return "postgres:///postgres?user=fletch&host=" + p.dir }

// Start runs it with settings under which a crash loses the commits that did not ask to wait for the disk.
func (p *Postgres) Start() error {
	p.server = p.command("postgres", "-D", "data", "-k", p.dir, "-c", "listen_addresses=", "-c", "synchronous_commit=off", "-c", "wal_writer_delay=10s")
	return Spawn(p.server)
}

// Ready tells whether it takes connections.
func (p *Postgres) Ready() bool {
	return p.command("pg_isready", "-h", p.dir, "-U", "fletch").Run() == nil
}

// Query returns the rows of a statement, each as its columns.
func (p *Postgres) Query(statement string) (rows [][]string, _ error) {
	said, err := p.command("psql", "--no-psqlrc", "--no-align", "--tuples-only", "--field-separator=\t", "--command", statement, p.URL()).CombinedOutput()
	if err != nil {
		return nil, fmt.Errorf("%w: %s", err, said)
	}
	for line := range strings.Lines(string(said)) {
		rows = append(rows, strings.Split(strings.TrimSuffix(line, "\n"), "\t"))
	}
	return rows, nil
}

// Crash ends all its processes at once.
func (p *Postgres) Crash() {
	if p.server != nil && p.server.Process != nil {
		_ = p.server.Process.Signal(syscall.SIGQUIT)
		_ = p.server.Wait()
	}
}

// Close ends it, and removes its folder.
func (p *Postgres) Close() {
	p.Crash()
	_ = os.RemoveAll(p.dir)
}
