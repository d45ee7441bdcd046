package main

import (
	"bytes"
	"encoding/pem"
	"fmt"
	"io"

	"github.com/google/go-containerregistry/pkg/name"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
	"golang.org/x/crypto/x509roots/fallback/bundle"
)

// imageUser is the ID that images commonly give to a user who is not root.
const imageUser = 65532

// writeImage saves the image for `docker load`. It has no base, and so no shell.
func (r *release) writeImage(p *program) error {
	layer, err := r.imageLayer(p)
	if err != nil {
		return err
	}
	image, err := mutate.ConfigFile(empty.Image, &v1.ConfigFile{
		OS: p.system, Architecture: p.arch, Created: v1.Time{Time: r.time}, RootFS: v1.RootFS{Type: "layers"},
		Config: v1.Config{
			Entrypoint: []string{"/usr/bin/fletch"}, Cmd: []string{"serve"}, Env: []string{"PATH=/usr/bin"},
			User:         fmt.Sprintf("%d:%[1]d", imageUser),
			ExposedPorts: map[string]struct{}{"7100/tcp": {}, "7200/tcp": {}},
			Volumes:      map[string]struct{}{"/var/lib/fletch": {}},
			Labels: map[string]string{
				"org.opencontainers.image.description": description,
				"org.opencontainers.image.version":     r.version,
				"org.opencontainers.image.revision":    r.commit,
			},
		},
	})
	if err != nil {
		return err
	}
	image, err = mutate.Append(image, mutate.Addendum{Layer: layer, History: v1.History{Created: v1.Time{Time: r.time}, CreatedBy: "make release"}})
	if err != nil {
		return err
	}
	tag, err := name.NewTag("fletch:" + r.version)
	if err != nil {
		return err
	}
	return tarball.WriteToFile(fmt.Sprintf("%s/fletch_%s_%s.image.tar", output, r.version, p.arch), tag, image)
}

func (r *release) imageLayer(p *program) (v1.Layer, error) {
	var files []file
	for _, folder := range []string{"etc/", "etc/ssl/", "etc/ssl/certs/", "usr/", "usr/bin/", "usr/share/", "usr/share/doc/", "usr/share/doc/fletch/", "var/", "var/lib/"} {
		files = append(files, file{name: folder, mode: 0o755})
	}
	packed, err := r.tarGzip("", append(files,
		file{name: "tmp/", mode: 0o1777},
		file{name: "var/lib/fletch/", mode: 0o700, owner: imageUser},
		file{name: "usr/bin/fletch", mode: 0o755, data: p.binary},
		file{name: "usr/share/doc/fletch/THIRD-PARTY.txt", mode: 0o644, data: p.notices},
		file{name: "etc/ssl/certs/ca-certificates.crt", mode: 0o644, data: publicRoots()},
	))
	if err != nil {
		return nil, err
	}
	return tarball.LayerFromOpener(func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(packed)), nil })
}

// publicRoots are Mozilla's, by which a proxy verifies issuers, endpoints and S3. Those that
// Mozilla trusts only in part are left out, since a PEM file cannot say so.
func publicRoots() (roots []byte) {
	for root := range bundle.Roots() {
		if root.Constraint == nil {
			roots = append(roots, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: root.Certificate})...)
		}
	}
	return roots
}
