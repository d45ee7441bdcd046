package dev

import "syscall"

// Tether leaves a child in this program's group, so that it ends with the
// terminal. macOS cannot make it die with its parent.
func Tether() *syscall.SysProcAttr { return nil }
