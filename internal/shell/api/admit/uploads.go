package admit

import (
	"container/list"
	"sync"
	"sync/atomic"
	"time"
)

// Uploads shares the memory for large bodies among tokens. A token never holds more
// than it leaves free, so there is always room for one that holds less. Within that
// share, a body that is slow to arrive gives way to a later one.
type Uploads struct {
	slow time.Duration

	mu       sync.Mutex
	free     int64
	held     map[string]int64 // by token; never 0
	arriving list.List        // of *upload, oldest first
}

// NewUploads shares some bytes. A body is slow once it has taken that long.
func NewUploads(bytes int64, slow time.Duration) *Uploads {
	return &Uploads{free: bytes, slow: slow, held: map[string]int64{}}
}

// Upload is one large body. The lock of uploads guards it.
type Upload struct {
	// Received counts its bytes so far. It needs no lock.
	Received atomic.Int64

	token, id string
	conn      *Connection
	began     time.Time
	waited    int64 // what its connection had waited for the throttle by then
	size      int64
	place     *list.Element // in arriving, until it has arrived or is cut off
	cutOff    bool
}

// age leaves out the waits for the throttle. Many uploads at once would otherwise
// make each other slow, and cut each other off before any had arrived.
func (up *Upload) age() time.Duration {
	return time.Since(up.began) - time.Duration(up.conn.Socket.waited.Load()-up.waited)
}

// Begin takes the ID of the body's request, if it has one.
func (u *Uploads) Begin(token, id string, c *Connection) *Upload {
	u.mu.Lock()
	defer u.mu.Unlock()
	up := &Upload{token: token, id: id, conn: c, began: time.Now(), waited: c.Socket.waited.Load()}
	up.place = u.arriving.PushBack(up)
	return up
}

// Received is how many bytes have come of the body with some ID. It is 0 unless that is still arriving.
func (u *Uploads) Received(id string) (most int64) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for e := u.arriving.Front(); e != nil && id != ""; e = e.Next() {
		if up := e.Value.(*Upload); up.id == id {
			most = max(most, up.Received.Load())
		}
	}
	return most
}

// Grow gives an upload room for size bytes in all, if there is any.
func (u *Uploads) Grow(up *Upload, size int64) bool {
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
func (u *Uploads) cutOffOneBefore(up *Upload) bool {
	for e := u.arriving.Front(); e != up.place; e = e.Next() {
		older := e.Value.(*Upload)
		if older.token == up.token && older.age() >= u.slow {
			older.cutOff = true
			u.arriving.Remove(e)
			u.resize(older, 0)
			_ = older.conn.Socket.SetReadDeadline(older.began)
			return true
		}
	}
	return false
}

func (u *Uploads) resize(up *Upload, size int64) {
	u.free -= size - up.size
	u.held[up.token] += size - up.size
	up.size = size
	if u.held[up.token] == 0 {
		delete(u.held, up.token)
	}
}

// Arrived ends an upload's reading, and reports whether it was left to finish.
func (u *Uploads) Arrived(up *Upload) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.arriving.Remove(up.place)
	return !up.cutOff
}

func (u *Uploads) Release(up *Upload) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.arriving.Remove(up.place) // still there only after a panic
	u.resize(up, 0)
}
