package dev

import (
	"os"
	"path/filepath"
	"syscall"
	"time"
)

// StopStrays ends the proxies that somebody else has started on the cluster's data folders, as from their Argv.
func (c *Cluster) StopStrays() {
	_ = together(c.Processes(), func(p *Process) error {
		deadline := time.Now().Add(stopGrace)
		for signal := syscall.SIGINT; time.Now().Before(deadline.Add(stopGrace)); time.Sleep(100 * time.Millisecond) {
			pid := lockHolder(p.Data)
			if pid <= 0 {
				break
			}
			if time.Now().After(deadline) {
				signal = syscall.SIGKILL
			}
			_ = syscall.Kill(pid, signal) // fails only if it has just exited
			signal = 0                    // which only waits
		}
		return nil
	})
}

// lockHolder is the process that has locked the store in a data folder, or 0.
func lockHolder(data string) (pid int) {
	file, err := os.Open(filepath.Join(data, "store", "log", "LOCK"))
	if err != nil {
		return 0
	}
	defer func() { _ = file.Close() }()
	lock := syscall.Flock_t{Type: syscall.F_WRLCK}
	if syscall.FcntlFlock(file.Fd(), syscall.F_GETLK, &lock) == nil && lock.Type != syscall.F_UNLCK {
		pid = int(lock.Pid)
	}
	return pid
}
