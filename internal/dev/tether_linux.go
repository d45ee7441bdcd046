package dev

import "syscall"

// Tether makes a child die with this program, and keeps the terminal's Ctrl-C from it.
func Tether() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
