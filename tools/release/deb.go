package main

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/goreleaser/nfpm/v2"
	"github.com/goreleaser/nfpm/v2/deb"
	"github.com/goreleaser/nfpm/v2/files"
)

const description = "Edge proxy that holds exactly consistent shared state"

func (r *release) writeDeb(p *program) error {
	contents, err := r.debContents(p)
	if err != nil {
		return err
	}
	const scripts = repository + "/deploy/debian/"
	info := nfpm.WithDefaults(&nfpm.Info{
		Name: "fletch", Version: r.version, Arch: p.arch, MTime: r.time,
		Section: "database", Priority: "optional", Maintainer: "Halden Market",
		Description: description + "\nAny proxy runs atomic, durable, strictly serializable operations over JSON\nobjects, which move to where they are used.",
		Overridables: nfpm.Overridables{
			Contents: contents, Depends: []string{"passwd"}, Recommends: []string{"ca-certificates"},
			Scripts: nfpm.Scripts{PostInstall: scripts + "postinst", PreRemove: scripts + "prerm", PostRemove: scripts + "postrm"},
		},
	})
	var packed bytes.Buffer
	if err := deb.Default.Package(info, &packed); err != nil {
		return err
	}
	return os.WriteFile(output+"/"+deb.Default.ConventionalFileName(info), packed.Bytes(), 0o644)
}

// debContents puts into the scratch folder what is only in memory, since nfpm reads files.
func (r *release) debContents(p *program) (files.Contents, error) {
	made, err := documents(p)
	if err != nil {
		return nil, err
	}
	for i := range made {
		made[i].name = "/usr/share/doc/fletch/" + made[i].name
	}
	mode := func(m int64) *files.ContentFileInfo {
		return &files.ContentFileInfo{Mode: fs.FileMode(m), MTime: r.time}
	}
	contents := files.Contents{
		{Source: repository + "/deploy/fletch.service", Destination: "/usr/lib/systemd/system/fletch.service", FileInfo: mode(0o644)},
		{Source: repository + "/deploy/fletch.toml", Destination: "/etc/fletch/fletch.toml", FileInfo: mode(0o644), Type: files.TypeConfig},
	}
	for _, f := range append(made, file{name: "/usr/bin/fletch", mode: 0o755, data: p.binary}) {
		source := filepath.Join(r.scratch, "deb", f.name)
		if err := errors.Join(os.MkdirAll(filepath.Dir(source), 0o755), os.WriteFile(source, f.data, 0o644)); err != nil {
			return nil, err
		}
		contents = append(contents, &files.Content{Source: source, Destination: f.name, FileInfo: mode(f.mode)})
	}
	return contents, nil
}
