// Release builds all that is published: an archive for each platform, a Debian package and a
// container image for each Linux, and the packed clients. It needs no daemon and no privilege,
// and one commit always gives the same archives, packages and images. See docs/installing.md.
package main

import (
	"crypto/sha256"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"time"
)

// Paths are from this folder, where `go run -C` and `go test` start.
const (
	repository = "../.."
	output     = repository + "/out/release"
)

// release is what all its files have in common.
type release struct {
	version, commit string
	// time is the commit's, and dates every file.
	time    time.Time
	scratch string
}

// file is one entry of an archive, a package or an image. A name that ends in a slash is a folder's.
type file struct {
	name  string
	mode  int64
	data  []byte
	owner int
}

func main() {
	log.SetFlags(0)
	platforms := flag.String("platforms", "", "such as 'linux/amd64 darwin/arm64'")
	commit := flag.String("commit", "", "what `fletch version` should name")
	python := flag.String("python", "python3", "a Python with setuptools and wheel")
	flag.Parse()
	if err := build(strings.Fields(*platforms), *commit, *python); err != nil {
		log.Fatal("release: ", err)
	}
}

func build(platforms []string, commit, python string) error {
	if _, err := run(repository, nil, python, "-c", "import setuptools, wheel"); err != nil {
		return fmt.Errorf("%s lacks setuptools or wheel, which the Python client needs. Install them, or give make another with PYTHON=PATH", python)
	}
	r, err := newRelease(commit)
	if err != nil {
		return err
	}
	defer os.RemoveAll(r.scratch)
	if err := errors.Join(os.RemoveAll(output), os.MkdirAll(output, 0o755)); err != nil {
		return err
	}
	// The clients come first: they are quick, and need tools that may be missing.
	if err := errors.Join(r.packNPM(), r.packWheel(python)); err != nil {
		return err
	}
	for _, platform := range platforms {
		if err := r.buildPlatform(platform); err != nil {
			return fmt.Errorf("%s: %w", platform, err)
		}
	}
	return writeChecksums()
}

func newRelease(commit string) (*release, error) {
	version, err := newestVersion()
	if err != nil {
		return nil, err
	}
	committed, err := run(repository, nil, "git", "log", "-1", "--format=%ct")
	if err != nil {
		return nil, err
	}
	seconds, err := strconv.ParseInt(strings.TrimSpace(committed), 10, 64)
	if err != nil {
		return nil, err
	}
	scratch, err := os.MkdirTemp("", "fletch-release")
	return &release{version: version, commit: commit, time: time.Unix(seconds, 0).UTC(), scratch: scratch}, err
}

// newestVersion is the first in the changelog.
func newestVersion() (string, error) {
	changelog, err := os.ReadFile(repository + "/CHANGELOG.md")
	if err != nil {
		return "", err
	}
	heading := regexp.MustCompile(`(?m)^## (\d+\.\d+\.\d+)\b`).FindSubmatch(changelog)
	if heading == nil {
		return "", errors.New("CHANGELOG.md has no heading such as ## 1.2.3")
	}
	return string(heading[1]), nil
}

func (r *release) buildPlatform(platform string) error {
	system, arch, _ := strings.Cut(platform, "/")
	log.Print("building for ", platform)
	p, err := r.compile(system, arch)
	if err != nil {
		return err
	}
	if err := r.writeArchive(p); err != nil || system != "linux" {
		return err
	}
	return errors.Join(r.writeDeb(p), r.writeImage(p))
}

// writeChecksums lists every file, for `sha256sum -c`.
func writeChecksums() error {
	entries, err := os.ReadDir(output)
	if err != nil {
		return err
	}
	var sums []byte
	for _, entry := range entries {
		data, err := os.ReadFile(filepath.Join(output, entry.Name()))
		if err != nil {
			return err
		}
		sums = fmt.Appendf(sums, "%x  %s\n", sha256.Sum256(data), entry.Name())
		log.Printf("out/release/%s (%d KiB)", entry.Name(), len(data)>>10)
	}
	return os.WriteFile(output+"/SHA256SUMS", sums, 0o644)
}

// run returns what a command prints. Its error has what it complained of.
func run(dir string, env []string, argv ...string) (string, error) {
	var complaints strings.Builder
	command := exec.Command(argv[0], argv[1:]...)
	command.Dir = dir
	command.Env = append(command.Environ(), env...)
	command.Stderr = &complaints
	printed, err := command.Output()
	if err != nil {
		return "", fmt.Errorf("%s: %w\n%s%s", strings.Join(argv, " "), err, printed, &complaints)
	}
	return string(printed), nil
}
