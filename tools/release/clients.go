package main

import (
	"fmt"
	"os"
	"path/filepath"
)

func (r *release) npmPackage() string { return "halden-market-fletch-" + r.version + ".tgz" }
func (r *release) wheel() string      { return "halden_fletch-" + r.version + "-py3-none-any.whl" }

func (r *release) packNPM() error {
	if _, err := run(repository+"/clients/typescript", nil, "npm", "pack", "--pack-destination", r.scratch); err != nil {
		return err
	}
	return r.collect(r.npmPackage(), "clients/typescript/package.json")
}

// packWheel calls setuptools itself, as pip would after downloading it. It works on a copy, which it litters.
func (r *release) packWheel(python string) error {
	source := filepath.Join(r.scratch, "python")
	if err := os.CopyFS(source, os.DirFS(repository+"/clients/python")); err != nil {
		return err
	}
	const script = "import sys, setuptools.build_meta as backend; backend.build_wheel(sys.argv[1])"
	if _, err := run(source, []string{fmt.Sprint("SOURCE_DATE_EPOCH=", r.time.Unix())}, python, "-c", script, r.scratch); err != nil {
		return fmt.Errorf("the Python client needs setuptools and wheel (make release PYTHON=... picks another Python): %w", err)
	}
	return r.collect(r.wheel(), "clients/python/pyproject.toml")
}

// collect takes a client's package from the scratch folder. Its name has the version from its manifest.
func (r *release) collect(name, manifest string) error {
	data, err := os.ReadFile(filepath.Join(r.scratch, name))
	if err != nil {
		return fmt.Errorf("%s should have the version %s, as CHANGELOG.md has: %w", manifest, r.version, err)
	}
	return os.WriteFile(output+"/"+name, data, 0o644)
}
