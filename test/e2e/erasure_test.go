package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/halden-market/fletch/internal/dev"
	"github.com/halden-market/fletch/internal/shell/erasure"
)

func TestAnOldDiskBringsNoErasedValueBack(t *testing.T) {
	eraseBehindAnOldDisk(t, "(erased)", func(terminal) {})
}

func TestAnOldDiskBringsBackNoValueWhoseDeleteFeedsHadDropped(t *testing.T) {
	eraseBehindAnOldDisk(t, "", func(admin terminal) {
		admin.types("delete customer/77", 0, "")
		admin.types("feed create all --keep 10s", 0, "")
		eventually(t, func() error {
			if history := admin.types("feed follow all --until-caught-up --on-gap continue", 0, ""); history != "" {
				return errors.New("the feed still has " + history)
			}
			return nil
		})
		admin.types("feed create all --keep 1h", 0, "")
	})
}

// eraseBehindAnOldDisk copies a folder, does something, erases a key, and puts the copy back. The key's history must then have a marker.
func eraseBehindAnOldDisk(t *testing.T, marker string, meanwhile func(admin terminal)) {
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

	meanwhile(admin)
	c.eraseToTheEnd("customer/77")
	restored.Kill()
	check(t, errors.Join(os.RemoveAll(restored.Data), os.CopyFS(restored.Data, os.DirFS(old))))
	check(t, restored.Start())
	c.settle()

	for _, p := range c.Processes() {
		if history := c.terminal(p.Name, c.Token).types("history customer/77", 0, marker); strings.Contains(history, secret) {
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

func TestASalvageRevivesNoErasedValue(t *testing.T) {
	t.Parallel()
	c := forgetful(t)
	c.spread("customer/77")
	c.spread("customer/78")
	copies := t.TempDir()
	var folders []string
	for _, p := range c.Processes()[1:3] {
		folders = append(folders, filepath.Join(copies, p.Name))
		check(t, p.Terminate(within(t)))
		check(t, os.CopyFS(filepath.Join(copies, p.Name), os.DirFS(p.Data)))
		check(t, p.Start())
		c.settle()
	}
	c.admin().types("erase customer/77 --wait --no-restart --timeout 1m", 0, "")

	// This stands for a proxy that has done the erasure, and has no later replica of the key's shelf.
	witness := filepath.Join(copies, "witness")
	ledger, err := os.ReadFile(filepath.Join(c.Processes()[0].Data, erasure.LedgerFile))
	check(t, errors.Join(err, os.CopyFS(witness, os.DirFS(folders[0])), os.WriteFile(filepath.Join(witness, erasure.LedgerFile), ledger, 0o600)))
	salvage := "salvage %s " + strings.Join(folders, " ")
	c.admin().types(fmt.Sprintf(salvage, t.TempDir()), 0, "8 objects")
	c.admin().types(fmt.Sprintf(salvage, t.TempDir())+" "+witness, 0, "lost  customer/77\n7 objects")
}
