//go:build !linux

package restart

import (
	"os"
	"syscall"
)

// Exec replaces this process's memory by a new start of its program. It returns only with an error.
func Exec(env []string) error {
	program, err := os.Executable()
	if err != nil {
		return err
	}
	return syscall.Exec(program, os.Args, env)
}
