package rig

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"unsafe"
)

// Volume is a file system of one proxy's own, in a file, whose power can be cut. It needs root and a loop device.
type Volume struct{ image, dir string }

func tool(name string, args ...string) error {
	if out, err := exec.Command(name, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", name, err, out)
	}
	return nil
}

// MoveToVolume moves a dead proxy's folder to a new volume. The caller unmounts that.
func (p *Proxy) MoveToVolume() (*Volume, error) {
	v := &Volume{image: p.Data + ".image", dir: p.Data + ".volume"}
	if err := errors.Join(os.Mkdir(v.dir, 0o700), tool("mkfs.ext4", "-q", v.image, "1G"), v.mount()); err != nil {
		return v, err
	}
	old := p.Data
	p.Data = filepath.Join(v.dir, "data")
	return v, errors.Join(tool("cp", "-a", old, p.Data), p.hideCopy(), tool("sync", "-f", p.Data))
}

func (v *Volume) mount() error { return tool("mount", "-o", "loop", v.image, v.dir) }

// Unmount also frees its loop device.
func (v *Volume) Unmount() error { return tool("umount", v.dir) }

func (v *Volume) unsynced() string { return filepath.Join(v.dir, "unsynced") }

// CutPower has the file system stop at once, and forget all that was not synced.
func (v *Volume) CutPower() error {
	const shutdown = 0x8004587d // EXT4_IOC_SHUTDOWN
	noLogFlush := uint32(2)
	dir, err := os.Open(v.dir)
	if err := errors.Join(err, os.WriteFile(v.unsynced(), []byte("lost"), 0o600)); err != nil {
		return err
	}
	defer dir.Close()
	if _, _, errno := syscall.Syscall(syscall.SYS_IOCTL, dir.Fd(), shutdown, uintptr(unsafe.Pointer(&noLogFlush))); errno != 0 {
		return errno
	}
	return nil
}

// RestorePower needs its proxy to be dead. It fails if the cut has lost nothing.
func (v *Volume) RestorePower() error {
	if err := errors.Join(v.Unmount(), v.mount()); err != nil {
		return err
	}
	if content, _ := os.ReadFile(v.unsynced()); string(content) == "lost" {
		return errors.New("a write that was not synced has survived the power cut")
	}
	return os.RemoveAll(v.unsynced())
}
