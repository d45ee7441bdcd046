package api

import (
	"container/list"
	"sync"
	"time"
)

// uploads shares the memory for large bodies among tokens. A token never holds more
// than it leaves free, so there is always room for one that holds less. Within that
// share, a body that is slow to arrive gives way to a later one.
type uploads struct {
	slow time.Duration

	mu       sync.Mutex
	free     int64
	held     map[string]int64 // by token; never 0
	arriving list.List        // of *upload, oldest first
}

// newUploads shares some bytes. A body is slow once it has taken that long.
func newUploads(bytes int64, slow time.Duration) *uploads {
	return &uploads{free: bytes, slow: slow, held: map[string]int64{}}
}

// upload is one large body. The lock of uploads guards it.
type upload struct {
	token  string
	conn   *connection
	began  time.Time
	waited int64 // what its connection had waited for the throttle by then
	size   int64
	place  *list.Element // in arriving, until it has arrived or is cut off
	cutOff bool
}

// age leaves out the waits for the throttle. Many uploads at once would otherwise
// make each other slow, and cut each other off before any had arrived.
func (up *upload) age() time.Duration {
	return time.Since(up.began) - time.Duration(up.conn.socket.waited.Load()-up.waited)
}

func (u *uploads) begin(token string, c *connection) *upload {
	u.mu.Lock()
	defer u.mu.Unlock()
	up := &upload{token: token, conn: c, began: time.Now(), waited: c.socket.waited.Load()}
	up.place = u.arriving.PushBack(up)
	return up
}

// grow gives an upload room for size bytes in all, if there is any.
func (u *uploads) grow(up *upload, size int64) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	if up.cutOff {
		return false
	}
	for more := size - up.size; u.held[up.token]+more > u.free-more; {
		if !u.cutOffOneBefore(up) {
			return false
		}
	}
	u.resize(up, size)
	return true
}

// cutOffOneBefore ends the oldest slow upload of the same token, by making its read fail.
func (u *uploads) cutOffOneBefore(up *upload) bool {
	for e := u.arriving.Front(); e != up.place; e = e.Next() {
		older := e.Value.(*upload)
		if older.token == up.token && older.age() >= u.slow {
			older.cutOff = true
			u.arriving.Remove(e)
			u.resize(older, 0)
			_ = older.conn.socket.SetReadDeadline(older.began)
			return true
		}
	}
	return false
}

func (u *uploads) resize(up *upload, size int64) {
	u.free -= size - up.size
	u.held[up.token] += size - up.size
	up.size = size
	if u.held[up.token] == 0 {
		delete(u.held, up.token)
	}
}

// arrived ends an upload's reading, and reports whether it was left to finish.
func (u *uploads) arrived(up *upload) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.arriving.Remove(up.place)
	return !up.cutOff
}

func (u *uploads) release(up *upload) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.arriving.Remove(up.place) // still there only after a panic
	u.resize(up, 0)
}
