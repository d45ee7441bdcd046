package main

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
)

// documents returns what goes with the program in an archive or a package: its notices, the README, the
// manual, the changelog, and all that git has in deploy/ but for tests and the package's scripts.
func documents(p *program) ([]file, error) {
	listed, err := run(repository, nil, "git", "ls-files", "README.md", "CHANGELOG.md", "SECURITY.md", "docs/*.md", "deploy", ":!deploy/debian", ":!*_test.*")
	if err != nil {
		return nil, err
	}
	files := []file{{name: "THIRD-PARTY.txt", mode: 0o644, data: p.notices}}
	for _, name := range strings.Fields(listed) {
		data, err := os.ReadFile(repository + "/" + name)
		if err != nil {
			return nil, err
		}
		files = append(files, file{name: name, mode: 0o644, data: data})
	}
	return files, nil
}

func (r *release) writeArchive(p *program) error {
	files, err := documents(p)
	if err != nil {
		return err
	}
	files = slices.Insert(files, 0, file{name: "fletch", mode: 0o755, data: p.binary})
	name := fmt.Sprintf("fletch_%s_%s_%s", r.version, p.system, p.arch)
	packed, err := r.tarGzip(name+"/", files)
	if err != nil {
		return err
	}
	return os.WriteFile(output+"/"+name+".tar.gz", packed, 0o644)
}

func (r *release) tarGzip(folder string, files []file) ([]byte, error) {
	var packed bytes.Buffer
	compressor := gzip.NewWriter(&packed)
	archive := tar.NewWriter(compressor)
	for _, f := range files {
		header := &tar.Header{Name: folder + f.name, Mode: f.mode, Size: int64(len(f.data)), ModTime: r.time, Uid: f.owner, Gid: f.owner}
		if err := archive.WriteHeader(header); err != nil {
			return nil, err
		}
		if _, err := archive.Write(f.data); err != nil {
			return nil, err
		}
	}
	err := errors.Join(archive.Close(), compressor.Close())
	return packed.Bytes(), err
}
