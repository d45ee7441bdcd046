package rawio

import (
	"errors"
	"io"
	"os"
	"runtime"
	"sync/atomic"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Ring has the kernel write to the disk while its caller waits in Go's poller.
// It is the least of io_uring that will do: one write at a time, from one
// goroutine at a time. The kernel's workers count as threads of this process.
type Ring struct {
	fd     uintptr
	file   *os.File
	raw    syscall.RawConn
	layout ringLayout
	// The kernel shares these.
	queues, entries []byte
}

// These are from <linux/io_uring.h>.
const (
	opWrite        = 23
	entryAsync     = 1 << 4 // go straight to a worker
	featSingleMmap = 1 << 0
	featRWCurPos   = 1 << 3 // came with opWrite, in Linux 5.6
	entriesOffset  = 0x10000000
)

// ringLayout is io_uring_params. Its two queues are given as offsets into Ring.queues.
type ringLayout struct {
	submissions, completions uint32
	_                        [3]uint32
	features                 uint32
	_                        [4]uint32
	submit                   struct{ _, tail, _, _, _, _, _, _, _, _ uint32 }
	complete                 struct{ head, tail, _, _, _, entries, _, _, _, _ uint32 }
}

// submission is io_uring_sqe.
type submission struct {
	op, flags      uint8
	_              uint16
	fd             int32
	offset, buffer uint64
	length, how    uint32
	_              [4]uint64
}

// completion is io_uring_cqe.
type completion struct {
	_      uint64
	result int32
	_      uint32
}

// NewRing fails where the kernel is too old or io_uring is not allowed.
func NewRing() (*Ring, error) {
	r := &Ring{}
	fd, _, errno := unix.Syscall(unix.SYS_IO_URING_SETUP, 1, uintptr(unsafe.Pointer(&r.layout)), 0)
	if errno != 0 {
		return nil, os.NewSyscallError("io_uring_setup", errno)
	}
	err := unix.SetNonblock(int(fd), true) // which makes os.NewFile use the poller
	r.fd = fd
	r.file = os.NewFile(fd, "io_uring")
	if err = errors.Join(err, r.share()); err != nil {
		return nil, errors.Join(err, r.Close())
	}
	return r, nil
}

func (r *Ring) share() (err error) {
	if needed := uint32(featSingleMmap | featRWCurPos); r.layout.features&needed != needed {
		return errors.ErrUnsupported
	}
	mmap := func(offset int64) ([]byte, error) {
		return unix.Mmap(int(r.fd), offset, os.Getpagesize(), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED|unix.MAP_POPULATE)
	}
	if r.queues, err = mmap(0); err != nil {
		return err
	}
	if r.entries, err = mmap(entriesOffset); err != nil {
		return err
	}
	r.raw, err = r.file.SyscallConn()
	return err
}

func (r *Ring) counter(offset uint32) *atomic.Uint32 {
	return (*atomic.Uint32)(unsafe.Pointer(&r.queues[offset]))
}

// WriteDurably returns once data is on the disk, as after pwrite and fdatasync.
// After an error the ring is good only for closing.
func (r *Ring) WriteDurably(fd uintptr, data []byte, offset int64) error {
	for len(data) > 0 {
		n, err := r.write(fd, data[:min(len(data), 1<<30)], offset)
		if errors.Is(err, unix.ECANCELED) {
			// The kernel could not start a worker, so the disk has not been tried.
			n, err = unix.Pwritev2(int(fd), [][]byte{data}, offset, unix.RWF_DSYNC)
		}
		if err != nil {
			return err
		} else if n == 0 {
			return io.ErrShortWrite
		}
		data, offset = data[n:], offset+int64(n)
	}
	return nil
}

func (r *Ring) write(fd uintptr, data []byte, offset int64) (int, error) {
	var pinner runtime.Pinner
	pinner.Pin(&data[0])
	defer pinner.Unpin()
	*(*submission)(unsafe.Pointer(&r.entries[0])) = submission{
		op: opWrite, flags: entryAsync, how: unix.RWF_DSYNC, fd: int32(fd), offset: uint64(offset),
		buffer: uint64(uintptr(unsafe.Pointer(&data[0]))), length: uint32(len(data)),
	}
	r.counter(r.layout.submit.tail).Add(1)
	if _, _, errno := unix.RawSyscall6(unix.SYS_IO_URING_ENTER, r.fd, 1, 0, 0, 0, 0); errno != 0 {
		return 0, os.NewSyscallError("io_uring_enter", errno)
	}
	head, tail := r.counter(r.layout.complete.head), r.counter(r.layout.complete.tail)
	if err := r.raw.Read(func(uintptr) bool { return tail.Load() != head.Load() }); err != nil {
		return 0, err
	}
	at := r.layout.complete.entries + head.Load()%r.layout.completions*uint32(unsafe.Sizeof(completion{}))
	result := (*completion)(unsafe.Pointer(&r.queues[at])).result
	head.Add(1)
	if result < 0 {
		return 0, os.NewSyscallError("write", syscall.Errno(-result))
	}
	return int(result), nil
}

// Close must not overlap a write.
func (r *Ring) Close() error {
	for _, shared := range [][]byte{r.queues, r.entries} {
		if shared != nil {
			_ = unix.Munmap(shared) // fails only for what was not mapped
		}
	}
	return r.file.Close()
}
