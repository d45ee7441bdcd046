package clock

import (
	"bytes"
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

const tasks = "/proc/self/task/"

// RunQueue measures how long the process has waited for a processor, from the kernel's count for
// each thread. Where the kernel keeps none, it stays at 0. The zero value is ready for one goroutine's use.
type RunQueue struct {
	threads map[string]*thread // by ID
	total   time.Duration
}

// thread has the totals of its last reading, and what that added to them.
type thread struct {
	schedstat   int // an open file
	total, last spent
}

type spent struct{ ran, queued time.Duration }

// Read returns the total so far. It leaves out the threads that did next to none of the work since
// the last reading. Those wait beside the one that does it, and a signal wakes them all.
func (q *RunQueue) Read() time.Duration {
	const leastPart = 10
	q.findThreads()
	var ran time.Duration
	for id, t := range q.threads {
		if t.read() {
			ran += t.last.ran
		} else {
			q.forget(id)
		}
	}
	for _, t := range q.threads {
		if t.last.ran >= ran/leastPart {
			q.total += t.last.queued
		}
	}
	return q.total
}

// Close releases its files.
func (q *RunQueue) Close() {
	for id := range q.threads {
		q.forget(id)
	}
}

func (q *RunQueue) forget(id string) {
	_ = unix.Close(q.threads[id].schedstat)
	delete(q.threads, id)
}

// findThreads lists the threads only if their number has changed, which the folder's count of links shows.
func (q *RunQueue) findThreads() {
	const ownLinks = 2
	var folder unix.Stat_t
	if unix.Stat(tasks, &folder) != nil || int(folder.Nlink) == ownLinks+len(q.threads) {
		return
	}
	if q.threads == nil {
		q.threads = map[string]*thread{}
	}
	entries, _ := os.ReadDir(tasks) // what is missed now is found the next time
	for _, entry := range entries {
		if q.threads[entry.Name()] != nil {
			continue
		}
		if fd, err := unix.Open(tasks+entry.Name()+"/schedstat", unix.O_RDONLY|unix.O_CLOEXEC, 0); err == nil {
			q.threads[entry.Name()] = &thread{schedstat: fd}
		}
	}
}

// read reports false once the thread has ended.
func (t *thread) read() bool {
	var buffer [64]byte
	n, err := unix.Pread(t.schedstat, buffer[:], 0)
	if err != nil {
		return false
	}
	ran, rest := cutDuration(buffer[:n])
	queued, _ := cutDuration(rest)
	t.last = spent{ran - t.total.ran, queued - t.total.queued}
	t.total = spent{ran, queued}
	return true
}

func cutDuration(text []byte) (first time.Duration, rest []byte) {
	field, rest, _ := bytes.Cut(text, []byte(" "))
	nanoseconds, _ := strconv.ParseInt(string(field), 10, 64) // the kernel writes only numbers
	return time.Duration(nanoseconds), rest
}
