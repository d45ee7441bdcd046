package crowd

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"os/exec"

	"github.com/halden-market/fletch/internal/dev"
)

// child is a process that reads orders and writes answers, as JSON values.
type child struct {
	process *exec.Cmd
	orders  *json.Encoder
	answers *json.Decoder
}

// startChild returns once the process has answered its first order.
func startChild(ctx context.Context, argv []string, order any) (*child, error) {
	process := exec.CommandContext(ctx, argv[0], argv[1:]...)
	process.Stderr, process.SysProcAttr = os.Stderr, dev.Tether()
	in, inErr := process.StdinPipe()
	out, outErr := process.StdoutPipe()
	if err := errors.Join(inErr, outErr, process.Start()); err != nil {
		return nil, err
	}
	c := &child{process, json.NewEncoder(in), json.NewDecoder(out)}
	if err := errors.Join(c.orders.Encode(order), c.answers.Decode(new(any))); err != nil {
		c.dismiss()
		return nil, err
	}
	return c, nil
}

func (c *child) dismiss() {
	_ = c.process.Process.Kill()
	_ = c.process.Wait()
}
