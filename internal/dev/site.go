package dev

import (
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/format"
	"github.com/halden-market/fletch/internal/dev/loopback"
	"github.com/halden-market/fletch/internal/shell/server"
)

// Bundle is all that the machines of one cluster must share: its settings, its
// certificate authority, and the tokens AdminToken and JoinToken. It travels as
// JSON, and is secret.
type Bundle = server.BootstrapConfig

// NewBundle makes the bundle of a new cluster, whose join token never expires.
func NewBundle(settings atlas.Settings) (*Bundle, error) {
	return server.NewBootstrapConfig(settings, 0)
}

// Site is one machine's part in a cluster: what its proxies have in common.
type Site struct {
	Binary string // the fletch program; see FindBinary
	Dir    string // for data folders and logs; made if need be
	Bundle *Bundle
	// NoDelays leaves the delays of package world to the network. The proxies
	// still have their fault switches.
	NoDelays bool
	// Seeds are the proxies through which one with an empty disk asks to join. It
	// keeps trying them all, so machines may start in any order.
	Seeds []Spec
	// TLS makes the proxies serve clients over TLS; see ClientTLS.
	TLS  bool
	Args []string // more arguments for fletch serve
	Env  []string // more of its environment
	// ClusterVersion is that of a new cluster; the newest if 0.
	ClusterVersion format.Version
	// Cores, if set, gives the cores that a proxy is Pinned to.
	Cores func(proxy string) string
}

// PeerAddr is where other proxies reach the proxy.
func (s Spec) PeerAddr() string { return net.JoinHostPort(s.Host, strconv.Itoa(s.PeerPort)) }

// URL is where clients reach a proxy of this cluster, on any machine.
func (s *Site) URL(spec Spec) string {
	scheme := "http://"
	if s.TLS {
		scheme = "https://"
	}
	return scheme + net.JoinHostPort(spec.Host, strconv.Itoa(spec.Port))
}

// Process prepares a proxy, without starting it.
func (s *Site) Process(spec Spec) (*Process, error) {
	dir, err := filepath.Abs(s.Dir)
	if err != nil {
		return nil, err
	}
	p := &Process{
		Spec: spec, URL: s.URL(spec), site: s,
		Data: filepath.Join(dir, spec.Name), Log: filepath.Join(dir, spec.Name+".log"),
	}
	tokenFile := filepath.Join(dir, "join-token")
	bind := ""
	if spec.Host == loopback.Host {
		bind = loopback.Host
	}
	p.Argv = []string{
		s.Binary, "serve", "--name", spec.Name, "--region", spec.Region, "--data", p.Data,
		"--listen", net.JoinHostPort(bind, strconv.Itoa(spec.Port)), "--advertise-url", p.URL,
		"--peer-listen", net.JoinHostPort(bind, strconv.Itoa(spec.PeerPort)), "--advertise-addr", spec.PeerAddr(),
		"--join", s.seedsOf(spec), "--join-token-file", tokenFile, "--emulate",
	}
	if !s.TLS {
		p.Argv = append(p.Argv, "--plain-http")
	}
	if s.NoDelays {
		p.Argv = append(p.Argv, "--no-delays")
	}
	p.Argv = append(p.Argv, s.Args...)
	if s.Cores != nil {
		p.Argv = Pinned(s.Cores(spec.Name), p.Argv)
	}
	return p, writeFile(tokenFile, []byte(s.Bundle.JoinToken+"\n"))
}

func (s *Site) seedsOf(spec Spec) string {
	var addrs []string
	for _, seed := range s.Seeds {
		if seed.Name != spec.Name {
			addrs = append(addrs, seed.PeerAddr())
		}
	}
	return strings.Join(addrs, ",")
}

// Bootstrap makes this proxy the cluster's first, by laying down its data folder
// as fletch init does. Call it for one seed, once in a cluster's life, before
// Start and Found. Nothing in Argv creates a cluster, so an empty disk can only join.
func (p *Process) Bootstrap() error {
	who := atlas.JoinRequest{Name: p.Name, Region: p.Region, Addr: p.PeerAddr(), URL: p.URL}
	who.Formats = format.Range{Oldest: p.site.ClusterVersion, Newest: p.site.ClusterVersion}
	return server.Bootstrap(p.Data, who, p.site.Bundle)
}

// FindBinary looks for the fletch program beside the running one, then in PATH.
func FindBinary() (string, error) {
	if self, err := os.Executable(); err == nil {
		if path, err := exec.LookPath(filepath.Join(filepath.Dir(self), "fletch")); err == nil {
			return path, nil
		}
	}
	path, err := exec.LookPath("fletch")
	if err != nil {
		return "", fmt.Errorf("%w; build it with: go build -o bin/ ./cmd/fletch", err)
	}
	return filepath.Abs(path)
}

// writeFile replaces a file so that no reader sees half of it.
func writeFile(path string, content []byte) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	draft, err := os.CreateTemp(filepath.Dir(path), ".draft")
	if err != nil {
		return err
	}
	if _, err := draft.Write(content); err != nil {
		_ = draft.Close()
		return err
	}
	if err := draft.Close(); err != nil {
		return err
	}
	return os.Rename(draft.Name(), path)
}

func writeJSON(path string, value any) error {
	content, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return writeFile(path, append(content, '\n'))
}

// Pinned makes a command run on some cores, given as a list like 0-3,8. An empty list changes nothing.
func Pinned(cores string, argv []string) []string {
	if cores == "" {
		return argv
	}
	return append([]string{"taskset", "-c", cores}, argv...)
}
