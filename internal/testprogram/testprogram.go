// Package testprogram gives tests the programs of this repository.
//
// The Makefile builds them once, and names them in $FLETCH_BINARY and $FLETCH_LAB_BINARY. Under a plain `go test` they are built here.
package testprogram

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// Fletch returns the path of fletch. If it must be built, it goes into dir.
func Fletch(dir string) (string, error) {
	return program("FLETCH_BINARY", "github.com/halden-market/fletch", "fletch", dir)
}

// Lab is Fletch for fletch-lab.
func Lab(dir string) (string, error) {
	return program("FLETCH_LAB_BINARY", "github.com/halden-market/fletch/lab", "fletch-lab", dir)
}

func program(variable, module, name, dir string) (string, error) {
	if path := os.Getenv(variable); path != "" {
		return path, nil
	}
	source, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}", module).Output()
	if err != nil {
		return "", fmt.Errorf("finding the module %s: %w", module, err)
	}
	path := filepath.Join(dir, name)
	if output, err := exec.Command("go", "build", "-C", strings.TrimSpace(string(source)), "-o", path, "./cmd/"+name).CombinedOutput(); err != nil {
		return "", fmt.Errorf("building %s: %w\n%s", name, err, output)
	}
	return path, nil
}
