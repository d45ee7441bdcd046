package admit

import "time"

// Uploads is the room for large bodies of requests. A token never holds more than it leaves free, so there is
// always room for one that holds less. A body that is slow to arrive gives way only to a later one of its own token.
type Uploads struct{ room }

// NewUploads shares some bytes. A body is slow once it has taken that long.
func NewUploads(bytes int, slow time.Duration) *Uploads { return &Uploads{newRoom(bytes, slow)} }

// Begin takes the ID of the body's request, if it has one.
func (u *Uploads) Begin(token, id string, c *Connection) *Transfer {
	u.mu.Lock()
	defer u.mu.Unlock()
	up := u.begin(token, c, time.Now())
	up.id = id
	return up
}

// Received is how many bytes have come of the body with some ID. It is 0 unless that is still arriving.
func (u *Uploads) Received(id string) (most int64) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for e := u.moving.Front(); e != nil && id != ""; e = e.Next() {
		if up := e.Value.(*Transfer); up.id == id {
			most = max(most, up.Received.Load())
		}
	}
	return most
}

// Grow gives an upload room for size bytes in all, if there is any.
func (u *Uploads) Grow(up *Transfer, size int) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	if up.place == nil {
		return false
	}
	for !u.fits(up.owner, size-up.size, 1) {
		slow := u.evict(time.Now(), func(t *Transfer) bool { return t.owner == up.owner && t.began.Before(up.began) })
		if slow == nil {
			return false
		}
		_ = slow.Socket.SetReadDeadline(up.began) // which makes its read fail
	}
	u.resize(up, size)
	return true
}

// Arrived ends an upload's reading, and reports whether it was left to finish.
func (u *Uploads) Arrived(up *Transfer) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.settle(up)
}

func (u *Uploads) Release(up *Transfer) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.release(up)
}
