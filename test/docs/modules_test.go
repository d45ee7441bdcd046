package docs

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

// The product's go.mod lists what the product links. A library that only tests need
// belongs in the module test or lab.
func TestTheProductLinksAllThatItRequires(t *testing.T) {
	run := func(args ...string) string {
		command := exec.Command("go", args...)
		command.Dir = "../.."
		command.Env = append(command.Environ(), "GOOS=linux") // where the product links the most
		output, err := command.Output()
		if err != nil {
			t.Fatalf("%v: %v", command, err)
		}
		return string(output)
	}
	linked := strings.Fields(run("list", "-deps", "-f", "{{with .Module}}{{.Path}}{{end}}", "./cmd/fletch"))
	direct := finds(`(?m)^(?:require |\t)(\S+) v\S+$`, files(t, "go.mod")["go.mod"])
	if len(direct) == 0 {
		t.Fatal("go.mod seems to require nothing")
	}
	for _, module := range direct {
		if !slices.Contains(linked, module) {
			t.Errorf("go.mod requires %s, which cmd/fletch does not link", module)
		}
	}
}
