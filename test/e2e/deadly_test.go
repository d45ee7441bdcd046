//go:build slow

package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/core/followup"
	"github.com/halden-market/fletch/internal/dev"
)

const deadlySource = `
def plan(objects, args, ctx):
    ctx.later(1, "deadly.strike", write = [objects[0].key], args = args)
    for _ in range(20):
        ctx.later(1, "tally.add", write = ["innocent@osaka"])

def strike(objects, args):
    objects[0].value = ord(args)
`

// buildWithADeadlyBuiltin stands for a price that is wrong: ord("k") kills the process, and ord("h") never ends.
// ord("m") takes memory and is killed, as by the kernel. While the file at path exists, ord("p" + path) is like
// ord("k"), and ord("o" + path) stands for a kill from outside during an innocent call.
func buildWithADeadlyBuiltin(t *testing.T) (program string) {
	dir := tree(t.TempDir())
	replace := map[string]string{}
	for path, source := range edited(t, edit{"procedure/builtins.go", `(?m)^func \(b \*builtin\) CallInternal.*\n`, `
		if b.Name() == "ord" && text(args, 0) == "k" {
			go panic("out of memory")
		}
		if b.Name() == "ord" && text(args, 0) == "m" {
			taken := make([]byte, 1<<30)
			time.Sleep(500 * time.Millisecond)
			_ = syscall.Kill(os.Getpid(), syscall.SIGKILL+syscall.Signal(taken[len(args)]))
		}
		if b.Name() == "ord" && len(text(args, 0)) > 1 {
			if _, err := os.Stat(text(args, 0)[1:]); err != nil {
				return starlark.MakeInt(7), nil
			} else if text(args, 0)[0] == 'o' {
				_ = syscall.Kill(os.Getpid(), syscall.SIGKILL)
			} else {
				go panic("out of memory")
			}
		}
		for b.Name() == "ord" {
		}
	`}, edit{"procedure/builtins.go", `import \(\n`, `"os"; "syscall"; "time"
	`}) {
		original, err := filepath.Abs(filepath.Join("../..", path))
		check(t, err)
		dir.write(t, map[string]string{"edited.go": source})
		replace[original] = filepath.Join(string(dir), "edited.go")
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replace})
	check(t, err)
	dir.write(t, map[string]string{"overlay.json": string(overlay)})
	program = filepath.Join(string(dir), "fletch")
	tree("../..").must(t, "go", "build", "-overlay", filepath.Join(string(dir), "overlay.json"), "-o", program, "./cmd/fletch")
	return program
}

// The dead are started again, as systemd or Kubernetes would do.
func TestAFollowUpThatKillsOrHangsItsHolderEndsAsFailed(t *testing.T) {
	program := buildWithADeadlyBuiltin(t)
	for name, letter := range map[string]string{"kills": "k", "hangs": "h", "fills": "m"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := start(t, dev.Options{Regions: 3, Proxies: 1, NoDelays: true, Binary: program, Dir: t.TempDir()})
			all := connect(t, client.Config{URLs: c.URLsFrom("osaka"), Token: c.Token, Timeout: 3 * time.Second})
			office := c.at("osaka-1", "tokyo-1", "seoul-1")
			_, err := office.Deploy(within(t), "deadly", deadlySource)
			check(t, err)
			_, err = office.Call(within(t), "deadly.plan", client.Call{Write: []string{"note@osaka"}, Args: letter})
			check(t, err)

			// A proxy may still hang when another has given the follow-up up, so the dead are started until all answer.
			deaths := 0
			restart := func() {
				for _, name := range deadProxies(c) {
					deaths++
					check(t, c.Process(name).Start())
				}
				if deaths > 2*len(c.Processes()) {
					t.Fatalf("it has caused %d deaths", deaths)
				}
			}
			var failed []client.FollowUp
			for began := time.Now(); len(failed) == 0; time.Sleep(time.Second) {
				if restart(); time.Since(began) > 3*longestWait {
					t.Fatalf("after %v and %d deaths, it has not failed", time.Since(began), deaths)
				}
				page, _ := all.ListFollowUps(t.Context(), client.Failed, "", 100)
				failed = page.FollowUps
			}
			if len(failed) != 1 || failed[0].Error != followup.Deadly {
				t.Fatalf("these have failed: %+v", failed)
			}
			eventually(t, func() error {
				restart()
				for _, p := range c.Processes() {
					if _, err := connect(t, client.Config{URLs: []string{p.URL}, Token: c.Token, Timeout: 3 * time.Second}).Get(t.Context(), "note@osaka"); err != nil {
						return err
					}
				}
				return nil
			})
			awaitValue := func(key, want string) {
				eventually(t, func() error {
					if o, err := office.Get(within(t), key); err != nil || string(o.Value) != want {
						return fmt.Errorf("%s is %s: %w", key, o.Value, err)
					}
					return nil
				})
			}
			awaitValue("innocent@osaka", "20")

			_, err = office.Deploy(within(t), "deadly", "def strike(objects, args):\n    objects[0].value = 7\n")
			check(t, err)
			check(t, office.RetryFollowUp(within(t), failed[0].ID, failed[0].Carrier))
			awaitValue("note@osaka", "7")
		})
	}
}

// Neither needs a deploy: after kills from outside it runs by itself, and after crashes it runs at a retry.
func TestAFollowUpRunsOnceTheCauseOfItsHoldersDeathsIsGone(t *testing.T) {
	program := buildWithADeadlyBuiltin(t)
	for name, letter := range map[string]string{"kills from outside": "o", "crashes": "p"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cause := filepath.Join(t.TempDir(), "cause")
			check(t, os.WriteFile(cause, nil, 0o600))
			c := start(t, dev.Options{Regions: 3, Proxies: 1, NoDelays: true, Binary: program, Dir: t.TempDir()})
			all := connect(t, client.Config{URLs: c.URLsFrom("osaka"), Token: c.Token, Timeout: 3 * time.Second})
			office := c.at("osaka-1", "tokyo-1", "seoul-1")
			_, err := office.Deploy(within(t), "deadly", deadlySource)
			check(t, err)
			_, err = office.Call(within(t), "deadly.plan", client.Call{Write: []string{"note@osaka"}, Args: letter + cause})
			check(t, err)

			var failed []client.FollowUp
			for deaths, began := 0, time.Now(); len(failed) == 0 && deaths <= 2*len(c.Processes()); time.Sleep(time.Second) {
				for _, name := range deadProxies(c) {
					deaths++
					check(t, c.Process(name).Start())
				}
				if time.Since(began) > 3*longestWait {
					t.Fatalf("after %v there have been only %d deaths", time.Since(began), deaths)
				}
				page, _ := all.ListFollowUps(t.Context(), client.Failed, "", 100)
				failed = page.FollowUps
			}
			if (len(failed) > 0) != (letter == "p") {
				t.Fatalf("these have failed: %+v", failed)
			}
			check(t, os.Remove(cause))
			for _, f := range failed {
				check(t, office.RetryFollowUp(within(t), f.ID, f.Carrier))
			}
			eventually(t, func() error {
				for _, name := range deadProxies(c) {
					check(t, c.Process(name).Start())
				}
				if o, err := all.Get(t.Context(), "note@osaka"); err != nil || string(o.Value) != "7" {
					return fmt.Errorf("the note is %s: %w", o.Value, err)
				}
				return nil
			})
		})
	}
}
