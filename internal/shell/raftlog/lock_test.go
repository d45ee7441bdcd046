package raftlog

import (
	"errors"
	"io"
	"os"
	"sync"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// A supervisor may start a proxy while the last one still runs, and kill that one a moment later.
func TestAStartThatOverlapsTheLastProcessLosesNoRecord(t *testing.T) {
	live := vfs.NewCrashableMem()
	d := startWithFront(t, Config{FS: live}, 1, 100)
	disk := &handedOver{FS: powerOff(live)}
	disk.lastWords = func() {
		check(t, d.write(entry(2, 100)))
		file, err := disk.OpenReadWrite(CounterPath("/data"), vfs.WriteCategoryUnspecified)
		check(t, err)
		_, err = file.WriteAt(witnessFile(t, live), 0)
		check(t, errors.Join(err, file.Close()))
	}
	if last := lastEntry(reopen(t, disk)); last != 2 {
		t.Errorf("entry 2 was synced, and the log ends at %d", last)
	}
}

// handedOver is a disk on which another process writes, until just before its lock is first asked for.
type handedOver struct {
	vfs.FS
	lastWords func()
	once      sync.Once
}

func (fs *handedOver) Lock(name string) (io.Closer, error) {
	fs.once.Do(fs.lastWords)
	return fs.FS.Lock(name)
}

// A write under way keeps its file open after its process is gone. A second descriptor plays that part.
func TestAStartReadsTheFrontLogOnlyAfterAllEarlierWritesHaveEnded(t *testing.T) {
	dir := t.TempDir()
	first := start(t, Config{Dir: dir})
	underWay, err := syscall.Dup(int(first.witness.Fd()))
	check(t, err)
	first.close(t)
	if !isClaimed(t, dir) {
		t.Fatal("nothing shows that a write is under way")
	}
	check(t, syscall.Close(underWay))

	start(t, Config{Dir: dir, FS: errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && op.Path == CounterPath(dir) && !isClaimed(t, dir) {
			t.Error("the front log is read without its lock")
		}
		return nil
	}))}).close(t)
}

func isClaimed(t *testing.T, dir string) bool {
	file, err := os.Open(CounterPath(dir))
	if err != nil {
		t.Error(err)
		return false
	}
	defer func() { _ = file.Close() }()
	return errors.Is(syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB), syscall.EAGAIN)
}

func unclaimed(vfs.File) error { return nil }
