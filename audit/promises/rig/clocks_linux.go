package rig

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"promisecheck/record"
)

// clocks are those of one process. Neither the program nor the machine's clock is changed.
// Go reads the wall clock and its monotonic one through the vDSO, and the process's copy of that is made to add offsets.
// The clock since boot and its timers are system calls, which a seccomp filter hands to serve.
type clocks struct {
	mu      sync.Mutex
	memory  *os.File
	pidfd   *os.File
	offsets int64                     // their address
	wall    time.Duration             // how far that is ahead
	lag     time.Duration             // of the monotonic clocks
	timers  map[uintptr]time.Duration // when each of its files is due, by its clock
}

// The numbers of x86-64.
const (
	sysClockGettime, sysTimerfdSettime, sysSeccomp, sysPidfdOpen, sysPidfdGetfd = 228, 286, 317, 434, 438

	clockBoottime, absoluteTime     = 7, 1
	receiveCall, answerCall         = 0xc0502100, 0xc0182101
	noNewPrivileges                 = 38
	withListener, ignoringOfSignals = 1 << 3, 1 << 5
)

// shiftedClock takes the place of clock_gettime. The offsets of clocks 0 and 1 follow at offsetsAt.
const offsetsAt, shiftedClock = 0x60, "" +
	"\xb8\xe4\x00\x00\x00\x83\xff\x01\x76\x03\x0f\x05\xc3" + // for any other clock, make the system call and return
	"\x89\xff\x4c\x8d\x0d\x4a\x00\x00\x00" + // r9 = &offsets
	"\x4d\x8b\x04\xf9\xb8\xe4\x00\x00\x00\x0f\x05" + // r8 = offsets[clock], and make the system call
	"\x4d\x3b\x04\xf9\x75\xef" + // do so again if the offset has changed meanwhile
	"\x48\x69\x06\x00\xca\x9a\x3b\x48\x03\x46\x08\x4c\x01\xc0" + // rax = seconds*1e9 + nanoseconds + r8
	"\x31\xd2\xb9\x00\xca\x9a\x3b\x48\xf7\xf1" + // divide it by 1e9
	"\x48\x89\x06\x48\x89\x56\x08\x31\xc0\xc3" // store both parts, and return 0

// spawnWithClocks is Spawn from a thread of its own, whose filter the program inherits. That thread lasts until exited is closed.
func spawnWithClocks(cmd *exec.Cmd, wall time.Duration, exited <-chan struct{}) (*clocks, error) {
	if runtime.GOARCH != "amd64" {
		return nil, errors.New("clocks can be set only on x86-64")
	}
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	var listener uintptr
	started := make(chan error)
	go func() {
		runtime.LockOSThread()
		var err error
		if listener, err = filterClocks(); err == nil {
			err = cmd.Start()
		}
		if started <- err; err == nil {
			<-exited
		}
	}()
	if err := <-started; err != nil {
		return nil, err
	}
	k := &clocks{wall: wall, timers: map[uintptr]time.Duration{}}
	_ = cmd.Process.Signal(syscall.SIGSTOP)
	var info [128]byte
	for errno := syscall.EINTR; errno == syscall.EINTR; {
		_, _, errno = syscall.Syscall6(syscall.SYS_WAITID, 1, uintptr(cmd.Process.Pid), uintptr(unsafe.Pointer(&info)), syscall.WSTOPPED|syscall.WEXITED|syscall.WNOWAIT, 0, 0)
	}
	if err := k.attach(cmd.Process.Pid); err != nil {
		return nil, errors.Join(err, cmd.Process.Kill(), cmd.Wait())
	}
	go k.serve(listener, exited)
	return k, cmd.Process.Signal(syscall.SIGCONT)
}

func filterClocks() (listener uintptr, err error) {
	const load, ifEqual, verdict, number, firstArgument, handOver, allow = 0x20, 0x15, 0x06, 0, 16, 0x7fc00000, 0x7fff0000
	filter := []syscall.SockFilter{
		{Code: load, K: number},
		{Code: ifEqual, K: sysTimerfdSettime, Jt: 3},
		{Code: ifEqual, K: sysClockGettime, Jf: 3},
		{Code: load, K: firstArgument},
		{Code: ifEqual, K: clockBoottime, Jf: 1},
		{Code: verdict, K: handOver},
		{Code: verdict, K: allow},
	}
	program := syscall.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	_, _, errno := syscall.Syscall6(syscall.SYS_PRCTL, noNewPrivileges, 1, 0, 0, 0, 0)
	if errno == 0 {
		listener, _, errno = syscall.Syscall(sysSeccomp, 1, withListener|ignoringOfSignals, uintptr(unsafe.Pointer(&program)))
	}
	if errno != 0 {
		return 0, os.NewSyscallError("seccomp", errno)
	}
	return listener, nil
}

var vdsoLine = regexp.MustCompile(`(?m)^([0-9a-f]+)-([0-9a-f]+) .*\[vdso\]$`)

// attach puts shiftedClock in the unused end of a stopped process's vDSO.
func (k *clocks) attach(pid int) (err error) {
	pidfd, _, errno := syscall.Syscall(sysPidfdOpen, uintptr(pid), 0, 0)
	if errno != 0 {
		return os.NewSyscallError("pidfd_open", errno)
	}
	k.pidfd = os.NewFile(pidfd, "pidfd")
	if k.memory, err = os.OpenFile(fmt.Sprintf("/proc/%d/mem", pid), os.O_RDWR, 0); err != nil {
		return err
	}
	maps, _ := os.ReadFile(fmt.Sprintf("/proc/%d/maps", pid))
	span := vdsoLine.FindStringSubmatch(string(maps))
	if span == nil {
		return errors.New("the process has no vDSO")
	}
	from, _ := strconv.ParseInt(span[1], 16, 64)
	to, _ := strconv.ParseInt(span[2], 16, 64)
	image := make([]byte, to-from)
	if _, err := k.memory.ReadAt(image, from); err != nil {
		return err
	}
	vdso, err := elf.NewFile(bytes.NewReader(image))
	if err != nil {
		return err
	}
	symbols, _ := vdso.DynamicSymbols()
	i := slices.IndexFunc(symbols, func(s elf.Symbol) bool { return s.Name == "__vdso_clock_gettime" })
	const room = 128
	if i < 0 || !bytes.HasSuffix(image, make([]byte, room)) {
		return errors.New("the vDSO has no clock_gettime, or no room")
	}
	entry, code := from+int64(symbols[i].Value), to-room
	k.offsets = code + offsetsAt
	jump := binary.LittleEndian.AppendUint32([]byte{0xe9}, uint32(code-entry-5))
	return errors.Join(k.write(code, []byte(shiftedClock)), k.write(entry, jump), k.shift(0, 0))
}

func (k *clocks) write(address int64, data any) error {
	encoded, _ := binary.Append(nil, binary.LittleEndian, data)
	_, err := k.memory.WriteAt(encoded, address)
	return err
}

// shift puts the wall clock ahead, and the monotonic ones back.
func (k *clocks) shift(ahead, back time.Duration) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.wall += ahead
	k.lag += back
	for fd, due := range k.timers {
		if back > 0 && due > k.now() {
			k.arm(fd)
		}
	}
	return k.write(k.offsets, []time.Duration{k.wall, -k.lag})
}

func (k *clocks) now() time.Duration {
	var now syscall.Timespec
	_, _, _ = syscall.RawSyscall(sysClockGettime, clockBoottime, uintptr(unsafe.Pointer(&now)), 0)
	return time.Duration(now.Nano()) - k.lag
}

func (k *clocks) arm(fd uintptr) {
	timer, _, errno := syscall.Syscall(sysPidfdGetfd, k.pidfd.Fd(), fd, 0)
	if errno == 0 {
		setting := [2]syscall.Timespec{1: syscall.NsecToTimespec(int64(k.timers[fd] + k.lag))}
		_, _, _ = syscall.Syscall6(sysTimerfdSettime, timer, absoluteTime, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
		_ = syscall.Close(int(timer))
	}
}

// systemCall is the kernel's seccomp_notif.
type systemCall struct {
	id        uint64
	_         [2]uint32
	number, _ uint32
	_         uint64
	arguments [6]uintptr
}

func (k *clocks) serve(listener uintptr, exited <-chan struct{}) {
	for {
		var call systemCall
		if _, _, errno := syscall.Syscall(syscall.SYS_IOCTL, listener, receiveCall, uintptr(unsafe.Pointer(&call))); errno == 0 {
			k.carryOut(call)
			success := [3]uint64{call.id}
			_, _, _ = syscall.Syscall(syscall.SYS_IOCTL, listener, answerCall, uintptr(unsafe.Pointer(&success)))
		}
		select {
		case <-exited:
			_ = syscall.Close(int(listener))
			return
		default:
		}
	}
}

// carryOut knows only timers that ring once, on the clock since boot.
func (k *clocks) carryOut(call systemCall) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if call.number == sysClockGettime {
		_ = k.write(int64(call.arguments[1]), syscall.NsecToTimespec(int64(k.now())))
		return
	}
	var setting [32]byte
	_, _ = k.memory.ReadAt(setting[:], int64(call.arguments[2]))
	fd, due := call.arguments[0], time.Duration(binary.LittleEndian.Uint64(setting[16:])*1e9+binary.LittleEndian.Uint64(setting[24:]))
	if call.arguments[1]&absoluteTime == 0 {
		due += k.now()
	}
	k.timers[fd] = due
	k.arm(fd)
}

// SetClock puts its wall clock so far ahead of the true time, also for its later starts. The cluster must have Clocks.
func (p *Proxy) SetClock(ahead time.Duration) {
	p.cluster.Record.Begin(fmt.Sprint(record.ClockSet, ahead), p.Name)()
	p.ahead.Store(int64(ahead))
	k := p.process.Load().clocks
	k.mu.Lock()
	k.wall = ahead
	k.mu.Unlock()
	_ = k.shift(0, 0) // it may be dead
}

// Freeze is a pause through which its monotonic clocks stand still, as those of a virtual machine may.
// If its wall clock does too, that lags until SetClock. The cluster must have Clocks.
func (p *Proxy) Freeze(wallToo bool) (thaw func()) {
	p.Pause()
	k, began, noted := p.process.Load().clocks, time.Now(), p.cluster.Record.Begin(fmt.Sprint("frozen, with the wall clock: ", wallToo), p.Name)
	return func() {
		var ahead time.Duration
		gap := time.Since(began)
		if wallToo {
			ahead = -gap
		}
		_ = k.shift(ahead, gap)
		noted()
		p.Resume()
	}
}
