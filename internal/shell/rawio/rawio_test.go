package rawio

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"
)

func pair(t *testing.T) (near, far net.Conn) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = listener.Close() }()
	if far, err = net.Dial("tcp", listener.Addr().String()); err != nil {
		t.Fatal(err)
	}
	if near, err = listener.Accept(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = near.Close(), far.Close() })
	return Conn(near), Conn(far)
}

func TestConnCarriesMoreThanTheKernelHolds(t *testing.T) {
	near, far := pair(t)
	sent := make([]byte, 24<<20)
	_, _ = rand.Read(sent)
	go func() {
		if n, err := near.Write(sent); n != len(sent) || err != nil {
			t.Errorf("wrote %d of %d bytes: %v", n, len(sent), err)
		}
		_ = near.Close()
	}()
	if got, err := io.ReadAll(far); err != nil || !bytes.Equal(got, sent) {
		t.Errorf("got %d bytes, not those sent: %v", len(got), err)
	}
}

func TestConnKeepsDeadlinesAndGoesOnAfterThem(t *testing.T) {
	near, far := pair(t)
	_ = near.SetDeadline(time.Now().Add(20 * time.Millisecond))
	if n, err := near.Read(make([]byte, 1)); n != 0 || !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("a read of nothing gave %d, %v", n, err)
	}
	_ = near.SetDeadline(time.Now().Add(20 * time.Millisecond))
	if n, err := near.Write(make([]byte, 64<<20)); n == 64<<20 || !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("a write that nobody reads gave %d, %v", n, err)
	}
	_ = near.SetDeadline(time.Time{})
	_, _ = far.Write([]byte("x"))
	if n, err := near.Read(make([]byte, 8)); n != 1 || err != nil {
		t.Errorf("the next read gave %d, %v", n, err)
	}
}

func TestConnReportsAPeerThatHasGone(t *testing.T) {
	near, far := pair(t)
	_ = far.Close()
	_ = near.SetDeadline(time.Now().Add(time.Minute))
	if _, err := near.Write(make([]byte, 64<<20)); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("the write gave %v", err)
	}
}

func TestADeadlineThatMovesEndsAReadOnlyAtItsLastTime(t *testing.T) {
	for name, first := range map[string]time.Duration{"later": time.Millisecond, "sooner": time.Hour} {
		near, _ := pair(t)
		last := time.Now().Add(50 * time.Millisecond)
		_, _ = near.SetDeadline(time.Now().Add(first)), near.SetDeadline(last)
		if _, err := near.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) || time.Now().Before(last) {
			t.Errorf("moved %s: %v, with %v left", name, err, time.Until(last))
		}
		_ = near.SetWriteDeadline(time.Now().Add(time.Hour))
		if n, err := near.Write([]byte("x")); n != 1 {
			t.Errorf("a deadline that was put off after it had passed still stops a write: %v", err)
		}
	}
}
