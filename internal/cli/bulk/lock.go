package bulk

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// Lock keeps other runs of a command from its file of progress. That may be replaced at each save, so the lock is on one beside it.
func Lock(command, path string) (unlock func(), _ error) {
	file, err := os.OpenFile(path+".lock", os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	if err := LockFile(command, path, file); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return func() {
		_ = os.Remove(file.Name()) // one that is left locks nobody out
		_ = file.Close()
	}, nil
}

// LockFile locks an open file, which stands for a file of progress, until it is closed.
func LockFile(command, path string, file *os.File) error {
	err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB)
	if errors.Is(err, unix.EWOULDBLOCK) || err == nil && !hasItsName(file) {
		return fmt.Errorf("another %s is using %s: let that end", command, path)
	}
	return err
}

// hasItsName is false if the lock's last holder has removed the file since it was opened.
func hasItsName(file *os.File) bool {
	opened, _ := file.Stat()
	named, _ := os.Stat(file.Name())
	return os.SameFile(opened, named)
}
