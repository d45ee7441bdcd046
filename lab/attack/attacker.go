package attack

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"

	"github.com/halden-market/fletch/internal/dev"
)

// attacker is the process that runs an attack. In the neighbour's process, its thousands
// of goroutines would keep the neighbour from reading answers that had arrived.
//
// The process writes one JSON value when it is ready. It then reads its orders, attacks
// until its input ends, and writes its outcome.
type attacker struct {
	cmd    *exec.Cmd
	input  io.WriteCloser
	output *json.Decoder
}

// orders are what Attack.Run needs of a Target.
type orders struct {
	Attack  string
	Size    int
	Token   string
	Bundle  *dev.Bundle
	Proxies []Proxy
}

type outcome struct {
	Counts map[string]int
	Error  string // why the attack ended early, if it did
}

// startAttacker returns once the process is ready, so that the attack begins with its orders.
func startAttacker(ctx context.Context, argv []string) (a *attacker, err error) {
	a = &attacker{cmd: exec.CommandContext(ctx, argv[0], argv[1:]...)}
	a.cmd.Stderr = os.Stderr
	a.cmd.SysProcAttr = dev.Tether()
	if a.input, err = a.cmd.StdinPipe(); err != nil {
		return nil, err
	}
	output, err := a.cmd.StdoutPipe()
	if err != nil {
		return nil, err
	}
	a.output = json.NewDecoder(output)
	if err := a.cmd.Start(); err != nil {
		return nil, err
	}
	if err := a.output.Decode(new(bool)); err != nil {
		_ = a.cmd.Wait()
		return nil, fmt.Errorf("the attacker did not start: %w", err)
	}
	return a, nil
}

// attackDuring attacks for as long as a function runs, and ends the process.
func (a *attacker) attackDuring(o orders, during func()) (result outcome) {
	err := json.NewEncoder(a.input).Encode(o)
	during()
	_ = a.input.Close()
	if err == nil {
		err = a.output.Decode(&result)
	}
	_ = a.cmd.Wait()
	if err != nil {
		result.Error = fmt.Sprintf("the attacker's process has failed: %v", err)
	}
	return result
}

// Obey is the attacker's process, which Options.Attacker starts.
func Obey(ctx context.Context, input io.Reader, output io.Writer) error {
	encoder := json.NewEncoder(output)
	if err := encoder.Encode(true); err != nil {
		return err
	}
	var o orders
	if err := json.NewDecoder(input).Decode(&o); err != nil {
		return err
	}
	found, err := Find(o.Attack)
	if err != nil {
		return err
	}
	t, err := reach(o.Bundle, o.Proxies, found[0].TLS)
	if err != nil {
		return err
	}
	t.Token = o.Token
	t.Size = o.Size

	ctx, stop := context.WithCancel(ctx)
	defer stop()
	go func() {
		_, _ = io.Copy(io.Discard, input)
		stop()
	}()
	var result outcome
	if err := found[0].Run(ctx, t); err != nil && ctx.Err() == nil {
		result.Error = err.Error()
	}
	result.Counts = t.counted()
	return encoder.Encode(result)
}
