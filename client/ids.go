package client

import (
	"encoding/binary"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/google/uuid"
)

// NewID makes an operation ID without an epoch, which objects that have been recovered after a loss
// answer with 410. Prefer Client.NewID.
func NewID() string {
	id := uuid.Must(uuid.NewV7())
	// Its first six bytes are its date.
	copy(id[:6], binary.BigEndian.AppendUint64(nil, uint64(clusterMillis()))[2:])
	return id.String()
}

// NewID makes an operation ID. A caller that must survive its own crash stores one before it writes, and
// passes it WithID. It has the epoch of the cluster's last answer, so a new client should first read something.
func (c *Client) NewID() string { return NewID() + c.epoch.suffix() }

// epoch tells on which side of the cluster's recoveries an ID was made. It is the last that was
// heard, and not the highest, since a cluster may be replaced by one with a lower.
type epoch struct{ text atomic.Pointer[string] }

func (e *epoch) learn(resp *http.Response) {
	if told := resp.Header.Get("Fletch-Epoch"); told != "" {
		e.text.Store(&told)
	}
}

func (e *epoch) suffix() string {
	if text := e.text.Load(); text != nil && *text != "0" {
		return "." + *text
	}
	return ""
}

// renewWithin is the age up to which an ID cannot have run before a recovery that has ended: a lost shelf has
// stopped for longer than that before anything of it is revived.
const renewWithin = 2 * time.Second

// renewID gives a write another ID, if the client has just made its own in an epoch that turns out to be over.
func (c *Client) renewID(r *request, failed *Error) bool {
	if failed.Code != "old_epoch" || r.idMadeAt.IsZero() || sinceByBothClocks(r.idMadeAt) >= renewWithin {
		return false
	}
	r.id, r.idMadeAt = c.NewID(), time.Time{}
	return true
}
