package restart

import (
	"os"
	"runtime"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// deathSignal is the one that this process gets when its parent dies, as under fletch dev. Only the first thread has it, which is the one that runs this.
var deathSignal = func() (signal int32) {
	_, _, _ = syscall.RawSyscall(unix.SYS_PRCTL, unix.PR_GET_PDEATHSIG, uintptr(unsafe.Pointer(&signal)), 0)
	return signal
}()

// Exec replaces this process's memory by a new start of the same program, even if its file has been replaced since.
// The process keeps its ID, so systemd, Kubernetes and fletch dev see no exit. It returns only with an error.
func Exec(env []string) error {
	const running = "/proc/self/exe"
	program := running
	if path, err := os.Executable(); err == nil && sameFile(path, running) {
		program = path // from which the process gets its name
	}
	runtime.LockOSThread() // this one will be the first
	if err := unix.Prctl(unix.PR_SET_PDEATHSIG, uintptr(deathSignal), 0, 0, 0); err != nil {
		return err
	}
	return syscall.Exec(program, os.Args, env)
}

func sameFile(a, b string) bool {
	first, err := os.Stat(a)
	second, other := os.Stat(b)
	return err == nil && other == nil && os.SameFile(first, second)
}
