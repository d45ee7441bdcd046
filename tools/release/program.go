package main

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// program is fletch, built for one platform.
type program struct {
	system, arch string
	binary       []byte
	// notices has the licences of all that is linked into it, which must travel with every copy.
	notices []byte
}

func (r *release) compile(system, arch string) (*program, error) {
	env := []string{"GOOS=" + system, "GOARCH=" + arch, "CGO_ENABLED=0"}
	path := filepath.Join(r.scratch, "fletch")
	stamps := fmt.Sprintf("-s -X main.release=%s -X main.stamp=%s", r.version, r.commit)
	if _, err := run(repository, env, "go", "build", "-trimpath", "-buildvcs=false", "-ldflags", stamps, "-o", path, "./cmd/fletch"); err != nil {
		return nil, err
	}
	binary, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	notices, err := collectNotices(env)
	return &program{system: system, arch: arch, binary: binary, notices: notices}, err
}

var noticeName = regexp.MustCompile(`(?i)^(licen[cs]e|copying|notice)`)

func collectNotices(env []string) ([]byte, error) {
	// Our own modules are the main one and those that go.mod replaces by folders.
	const format = `{{with .Module}}{{if not (or .Main .Replace)}}{{.Path}} {{.Dir}}{{end}}{{else}}Go {{.Root}}{{end}}`
	listed, err := run(repository, env, "go", "list", "-deps", "-f", format, "./cmd/fletch")
	if err != nil {
		return nil, err
	}
	var notices []byte
	for _, line := range slices.Compact(slices.Sorted(strings.Lines(listed))) {
		module, dir, _ := strings.Cut(strings.TrimSpace(line), " ")
		texts, err := readNotices(dir)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", module, err)
		}
		notices = fmt.Appendf(notices, "==== %s ====\n\n%s", module, texts)
	}
	return notices, nil
}

func readNotices(dir string) (texts []byte, err error) {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		if entry.IsDir() || !noticeName.MatchString(entry.Name()) {
			continue
		}
		text, err := os.ReadFile(filepath.Join(dir, entry.Name()))
		if err != nil {
			return nil, err
		}
		texts = append(append(texts, text...), '\n')
	}
	if texts == nil {
		return nil, fmt.Errorf("no licence in %s", dir)
	}
	return texts, nil
}
