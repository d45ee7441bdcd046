package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/halden-market/fletch/internal/dev"
)

func TestAnOldDiskBringsNoErasedValueBack(t *testing.T) {
	t.Parallel()
	c := forgetful(t)
	admin := c.admin()
	admin.types("feed create all", 0, "")
	secret := c.spread("customer/77")
	var restored *dev.Process
	eventually(t, func() error {
		for _, restored = range c.Processes()[1:] {
			if len(grep(filepath.Join(restored.Data, "feeds"), secret)) > 0 {
				return nil
			}
		}
		return errors.New("no feed's file has it")
	})
	old := t.TempDir()
	restored.Kill()
	check(t, os.CopyFS(old, os.DirFS(restored.Data)))
	check(t, restored.Start())
	c.settle()

	admin.types("erase customer/77 --wait --timeout 1m", 0, "")
	cluster := c.at(c.Processes()[0].Name)
	eventually(t, func() error {
		if all, err := cluster.Erasures(within(t)); err != nil || len(all.UnderWay) > 0 {
			return errors.Join(err, fmt.Errorf("the erasure does not end: %v", all))
		}
		return nil
	})
	restored.Kill()
	check(t, errors.Join(os.RemoveAll(restored.Data), os.CopyFS(restored.Data, os.DirFS(old))))
	check(t, restored.Start())
	c.settle()

	for _, p := range c.Processes() {
		if history := c.terminal(p.Name, c.Token).types("history customer/77", 0, "(erased)"); strings.Contains(history, secret) {
			t.Errorf("%s tells %s", p.Name, history)
		}
	}
	eventually(t, func() error {
		for _, p := range c.Processes() {
			if found := grep(filepath.Join(p.Data, "feeds"), secret); len(found) > 0 {
				return fmt.Errorf("it is still in %v", found)
			}
		}
		return nil
	})
}
