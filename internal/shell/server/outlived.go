package server

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/shell/pki"
)

// What a data folder gains when its proxy returns from an outlived disk.
const (
	// outlivedFolder has the files of the last such disk. An earlier one's are deleted.
	outlivedFolder = "outlived"
	// nextKeyFolder has the new proxy's key until it has been admitted.
	nextKeyFolder = "next-key"
)

// outlivedError says that a disk belongs to a proxy that had been removed before it started.
type outlivedError struct {
	id object.ProxyID
}

func (*outlivedError) Error() string { return "this disk's proxy has been removed from the cluster" }

// comeBack has a new proxy admitted in the place of the one that replaced this disk's (see atlas.CheckReturn).
// Until then it touches nothing of the old one, so a refusal leaves the folder as it was.
func comeBack(ctx context.Context, c *Config, outlived *outlivedError) error {
	if !c.canJoin() {
		return outlived.explain(c.Dir)
	}
	staging := filepath.Join(c.Dir, nextKeyFolder)
	defer func() { _ = os.RemoveAll(staging) }()
	if err := os.RemoveAll(staging); err != nil { // the key of an earlier attempt may have been replaced since
		return explainDisk(c.Dir, err)
	}
	key, err := pki.LoadKey(staging)
	if err != nil {
		return explainDisk(c.Dir, err)
	}
	c.Log.Warn("this disk's proxy has been removed from the cluster; asking to join as a new one")
	admitted, err := askToJoin(ctx, c, key, outlived.id)
	if errors.Is(err, pki.ErrRefused) {
		return errors.Join(err, outlived.explain(c.Dir))
	} else if err != nil {
		return err
	}
	if err := setAside(c.Dir); err != nil {
		return explainDisk(c.Dir, err)
	}
	c.Log.Warn("joined as a new proxy; the old disk's files are kept, and may be deleted", "folder", filepath.Join(c.Dir, outlivedFolder))
	f, err := openFolder(c.Dir, c.Log)
	if err != nil {
		return err
	}
	if err = explainDisk(c.Dir, pki.MoveKey(staging, c.Dir)); err == nil {
		err = f.adopt(admitted)
	}
	return errors.Join(err, f.store.Close())
}

func (e *outlivedError) explain(dir string) error {
	return fmt.Errorf("%w\nTo join as a new proxy, move %s away first. That removes any proxy that has its name now", e, dir)
}

// setAside moves the store before the key. A folder without a store is an empty one, so a crash from then on ends in
// an ordinary join. That must find nothing of the old proxy's feeds.
func setAside(dir string) error {
	aside := filepath.Join(dir, outlivedFolder)
	if err := os.RemoveAll(aside); err != nil {
		return err
	}
	if err := os.Mkdir(aside, 0o700); err != nil {
		return err
	}
	for _, name := range []string{feedsFolder, erasuresFile, storeFolder, pki.KeyFile, guardFile} {
		if err := os.Rename(filepath.Join(dir, name), filepath.Join(aside, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
