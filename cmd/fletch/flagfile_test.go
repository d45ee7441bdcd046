package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/pflag"
)

func serveWith(t *testing.T, file string, args ...string) (*serveOptions, error) {
	path := filepath.Join(t.TempDir(), "fletch.toml")
	if err := os.WriteFile(path, []byte(file), 0o600); err != nil {
		t.Fatal(err)
	}
	var o serveOptions
	flags := pflag.NewFlagSet("serve", pflag.ContinueOnError)
	o.addFlags(flags)
	if err := flags.Parse(append(args, "--config", path)); err != nil {
		t.Fatal(err)
	}
	return &o, o.complete(flags)
}

func TestFlagsComeBeforeTheEnvironmentAndThatBeforeTheFile(t *testing.T) {
	t.Setenv("FLETCH_NAME", "environment")
	t.Setenv("FLETCH_REGION", "environment")
	o, err := serveWith(t, "name = 'file'\nregion = 'file'\njoin = ['a:1', 'b:2']\nplain-http = true", "--name", "flag")
	if err != nil || o.Self.Name != "flag" || o.Self.Region != "environment" || !o.PlainHTTP || !slices.Equal(o.Seeds, []string{"a:1", "b:2"}) {
		t.Errorf("got %+v, %v", o.Config, err)
	}
}

func TestAMisspeltKeyInTheFileIsAnError(t *testing.T) {
	if _, err := serveWith(t, "plain_http = true"); err == nil || !strings.Contains(err.Error(), "plain_http") {
		t.Errorf("got %v", err)
	}
}

func TestTheExampleFileIsValid(t *testing.T) {
	example, err := os.ReadFile("../../deploy/fletch.toml")
	if err != nil {
		t.Fatal(err)
	}
	o, err := serveWith(t, string(example))
	if err == nil {
		_, err = o.JoinRequest()
	}
	if err != nil {
		t.Error(err)
	}
}
