package client

import (
	"context"
	"encoding/binary"
	"errors"
	"net/http"
	"strings"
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
// passes it WithID. It has the epoch of the cluster's last answer, so call LearnEpoch first.
func (c *Client) NewID() string { return NewID() + c.epoch.suffix() }

// identify gives a write or an admin's command its ID, if it needs one.
func (c *Client) identify(ctx context.Context, r *request) error {
	if r.needsID {
		if err := c.LearnEpoch(ctx); err != nil {
			return err
		}
		r.id = c.NewID()
	}
	if r.serial && !r.once && !r.reads() {
		if deviceClock.inDoubt() {
			brief, cancel := context.WithTimeout(ctx, attemptTime(ctx)/3)
			defer cancel()
			_ = c.LearnEpoch(brief) // a repair must also reach a cluster that answers nothing else
		}
		r.commandID = NewID() // an attempt that was given up may still arrive
	}
	return nil
}

// LearnEpoch asks a proxy for the cluster's epoch and time, unless one has answered in the last ten minutes and the clocks agree.
// A write without an ID does so by itself. Its error is always Refused.
func (c *Client) LearnEpoch(ctx context.Context) error {
	if c.epoch.fresh() && !deviceClock.inDoubt() {
		return nil
	}
	read := &request{method: http.MethodGet, path: "/v1/caller"}
	err := c.do(ctx, read, new(verbatim))
	c.proxies.favour(read.answeredAt) // or the write would search again, with the time that is left
	if e, failed := errors.AsType[*Error](err); failed && (e.Status == http.StatusForbidden || e.Status == http.StatusNotFound) {
		return nil // a gateway that passes only some routes may still pass the write
	}
	return err
}

// epochFreshFor only decides when to ask again. A wrong clock can cost a read or a 410, but runs nothing twice.
// It is longer than a shopper thinks, so that no ordinary checkout pays for the read.
const epochFreshFor = 10 * time.Minute

// epoch tells on which side of the cluster's recoveries an ID was made. It is the last that was
// heard, and not the highest, since a cluster may be replaced by one with a lower.
//
// It is learned before an ID is made, and no ID is ever replaced. A 410 for an old epoch looks the same whether the ID is new,
// or a copy of it ran before the recovery. Balancers and browsers send copies unseen, and no clock shows that its machine was frozen.
type epoch struct{ last atomic.Pointer[toldEpoch] }

type toldEpoch struct {
	suffix string
	at     time.Time
}

// learn takes a success without an epoch to confirm the last, so that a balancer that strips the header doubles no requests.
func (e *epoch) learn(req *http.Request, resp *http.Response) {
	switch told := resp.Header.Get("Fletch-Epoch"); {
	case told == "0":
		e.last.Store(&toldEpoch{"", time.Now()})
	case told != "":
		e.last.Store(&toldEpoch{"." + told, time.Now()})
	case resp.StatusCode == http.StatusOK && strings.Contains(req.URL.Path, "/v1/"):
		e.last.Store(&toldEpoch{e.suffix(), time.Now()})
	}
}

func (e *epoch) fresh() bool {
	last := e.last.Load()
	return last != nil && sinceByBothClocks(last.at) < epochFreshFor
}

func (e *epoch) suffix() string {
	if last := e.last.Load(); last != nil {
		return last.suffix
	}
	return ""
}
