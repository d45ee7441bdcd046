package main

// These tests use what `make release` has left in out/release, as an operator would. `make check-release` does both.

import (
	"archive/tar"
	"crypto/x509"
	"debug/elf"
	"flag"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
	"github.com/google/go-containerregistry/pkg/v1/validate"
)

var python = flag.String("python", "python3", "a Python with pip")

var version = must(newestVersion())

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func released(format string, args ...any) string {
	return must(filepath.Abs(filepath.Join(output, fmt.Sprintf(format, args...))))
}

func mustRun(t *testing.T, dir string, argv ...string) string {
	t.Helper()
	printed, err := run(dir, nil, argv...)
	if err != nil {
		t.Fatal(err)
	}
	return printed
}

func expect(t *testing.T, text string, parts ...string) {
	t.Helper()
	for _, part := range parts {
		if !strings.Contains(text, part) {
			t.Errorf("no %q in:\n%.2000s", part, text)
		}
	}
}

func expectThisRelease(t *testing.T, fletch string) {
	t.Helper()
	commit := mustRun(t, repository, "git", "rev-parse", "HEAD")
	expect(t, mustRun(t, ".", fletch, "version"), "fletch "+version+"\n", commit[:12])
}

// unpackArchive returns the folder that has the program.
func unpackArchive(t *testing.T) string {
	dir, name := t.TempDir(), fmt.Sprintf("fletch_%s_%s_%s", version, runtime.GOOS, runtime.GOARCH)
	mustRun(t, dir, "tar", "-xzf", released("%s.tar.gz", name))
	return filepath.Join(dir, name)
}

func TestEveryFileHasItsChecksum(t *testing.T) {
	checked := mustRun(t, output, "sha256sum", "--check", "SHA256SUMS")
	if files := must(os.ReadDir(output)); strings.Count(checked, ": OK\n") != len(files)-1 {
		t.Errorf("of %v, these were checked:\n%s", files, checked)
	}
}

func TestTheArchiveHasTheProgramAndItsNotices(t *testing.T) {
	dir := unpackArchive(t)
	expectThisRelease(t, dir+"/fletch")
	expect(t, string(must(os.ReadFile(dir+"/THIRD-PARTY.txt"))), "==== Go ====", "==== go.etcd.io/raft/v3 ====", "Apache License")
	expect(t, mustRun(t, dir, "ls", "deploy"), "fletch.service", "alerts.yml", "kubernetes")
}

func TestThePackagesConfigurationCreatesACluster(t *testing.T) {
	root, deb := t.TempDir(), released("fletch_%s_%s.deb", version, runtime.GOARCH)
	mustRun(t, ".", "dpkg-deb", "--raw-extract", deb, root)
	expectThisRelease(t, root+"/usr/bin/fletch")
	expect(t, string(must(os.ReadFile(root+"/DEBIAN/conffiles"))), "/etc/fletch/fletch.toml")
	expect(t, string(must(os.ReadFile(root+"/usr/lib/systemd/system/fletch.service"))), "--config /etc/fletch/fletch.toml")
	for _, script := range []string{"postinst", "prerm", "postrm"} {
		mustRun(t, root, "sh", "-n", "DEBIAN/"+script)
	}
	expect(t, mustRun(t, root, "usr/bin/fletch", "init", "--config", "etc/fletch/fletch.toml", "--data", "data"), "Created a cluster")
}

func TestTheImageNeedsNothingThatItLacks(t *testing.T) {
	image := must(tarball.ImageFromPath(released("fletch_%s_%s.image.tar", version, runtime.GOARCH), nil))
	if err := validate.Image(image); err != nil {
		t.Fatal(err)
	}
	owners, contents := map[string]string{}, map[string][]byte{}
	for archive := tar.NewReader(mutate.Extract(image)); ; {
		header, err := archive.Next()
		if err == io.EOF {
			break
		}
		name := filepath.Clean("/" + must(header, err).Name)
		owners[name] = fmt.Sprintf("%d:%d", header.Uid, header.Gid)
		contents[name] = must(io.ReadAll(archive))
	}
	config := must(image.ConfigFile()).Config
	if config.User == "0:0" || owners["/var/lib/fletch"] != config.User {
		t.Errorf("it runs as %s, and its data belongs to %s", config.User, owners["/var/lib/fletch"])
	}
	if !x509.NewCertPool().AppendCertsFromPEM(contents["/etc/ssl/certs/ca-certificates.crt"]) {
		t.Error("it has no root certificates")
	}
	fletch := t.TempDir() + "/fletch"
	if err := os.WriteFile(fletch, contents[config.Entrypoint[0]], 0o755); err != nil {
		t.Fatal(err)
	}
	expectThisRelease(t, fletch)
	if libraries := must(must(elf.Open(fletch)).ImportedLibraries()); len(libraries) > 0 {
		t.Errorf("the program needs %v", libraries)
	}
}
