//go:build unix && !linux

package rawio

import (
	"errors"
	"syscall"
	"time"
)

// Read reads from a socket that does not block.
func Read(fd uintptr, p []byte) (int, error) { return call(syscall.Read, fd, p) }

// Write writes to a socket that does not block.
func Write(fd uintptr, p []byte) (int, error) { return call(syscall.Write, fd, p) }

func askWhatIsLeft(uintptr) {}

func readAndLook(fd uintptr, p []byte) (n int, more bool, err error) {
	n, err = Read(fd, p)
	return n, n > 0, err
}

func limitUnacknowledged(uintptr, time.Duration) {}

func delayAcknowledgements(uintptr) {}

func call(transfer func(int, []byte) (int, error), fd uintptr, p []byte) (int, error) {
	for {
		if n, err := transfer(int(fd), p); !errors.Is(err, syscall.EINTR) {
			return max(n, 0), err
		}
	}
}

// Ring exists only on Linux.
type Ring struct{}

// NewRing fails.
func NewRing() (*Ring, error) { return nil, errors.ErrUnsupported }

// WriteDurably fails.
func (*Ring) WriteDurably(uintptr, []byte, int64) error { return errors.ErrUnsupported }

// WriteDurablyThen fails.
func (*Ring) WriteDurablyThen(_, _ Extent) (bool, error) { return false, errors.ErrUnsupported }

// BypassCache does nothing.
func BypassCache(uintptr) (direct bool) { return false }

// Close does nothing.
func (*Ring) Close() error { return nil }

func hasHungUp(uintptr) bool { return false }
