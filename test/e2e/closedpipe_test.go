package e2e

import (
	"errors"
	"os"
	"os/exec"
	"testing"

	"github.com/halden-market/fletch/internal/dev"
)

func TestAPutIntoAClosedPipeSaysThatItSucceeded(t *testing.T) {
	t.Parallel()
	admin := start(t, dev.Options{Regions: 3, Proxies: 1, NoDelays: true}).admin()
	reader, writer, err := os.Pipe()
	check(t, errors.Join(err, reader.Close()))
	defer func() { _ = writer.Close() }()
	put := exec.CommandContext(within(t), binary, "put", "k", "7")
	put.Env, put.Stdout = append(os.Environ(), admin.env...), writer
	err = put.Run()
	admin.types("get k", 0, "7")
	if put.ProcessState.ExitCode() != 5 {
		t.Errorf("it ends with %v", err)
	}
}
