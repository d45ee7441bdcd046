// Package record holds what clients sent and got back, word for word. It judges nothing.
package record

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"os"
	"strings"
	"time"
)

// A Record is one run. All its times are on one monotonic clock, counted from the run's start.
type Record struct {
	Ops    []*Op
	Faults []Fault
	Lapses []Lapse
	// Troubles are broken promises that no operation shows, such as a proxy that crashed.
	Troubles []string
}

// A Fault lasts from its injection until the cluster has settled again.
type Fault struct {
	Name     string
	From, To time.Duration
	Cut      []string `json:",omitempty"` // the proxies that it kept from talking to the rest
	Stopped  []string `json:",omitempty"` // the proxies that it paused or killed
}

// Outside names the time in which somebody else may have done anything to any proxy.
const Outside = "from outside"

// AllClocks names the fault that makes receipts expire early.
const AllClocks = "all-clocks"

// SetsClocks reports whether some wall clock was wrong.
func (f Fault) SetsClocks() bool { return strings.Contains(f.Name, "clock") }

// A Lapse is a time in which a proxy failed a health check, from the last that it passed to the next.
type Lapse struct {
	Proxy, Check string
	From, To     time.Duration
}

// The health checks. A proxy that fails Alive was dead or paused, or else the audit itself was slow.
const (
	Alive = "/healthz"
	Ready = "/readyz"
)

// Kind says which request of the API an operation is.
type Kind string

const (
	Get    Kind = "get"
	Put    Kind = "put"
	Delete Kind = "delete"
	Txn    Kind = "txn"
	Call   Kind = "call"
	List   Kind = "list"
	Deploy Kind = "deploy"
)

// An Op is one request, with every attempt to send it.
type Op struct {
	N        int
	Kind     Kind
	ID       string `json:",omitempty"`
	Name     string `json:",omitempty"` // the key, procedure, prefix or module
	Request  Request
	Code     int  `json:",omitempty"` // the generation of the source that a deploy carries
	Closing  bool `json:",omitempty"` // it belongs to the last reading, after all faults
	Attempts []Attempt
}

// A Request is the body of a txn or call. A get, put or delete is kept as the txn that means the same.
type Request struct {
	If     map[string]uint64          `json:"if,omitempty"`
	Get    []string                   `json:"get,omitempty"`
	Put    map[string]json.RawMessage `json:"put,omitempty"`
	Delete []string                   `json:"delete,omitempty"`
	Write  []string                   `json:"write,omitempty"`
	Read   []string                   `json:"read,omitempty"`
	Args   *Args                      `json:"args,omitempty"`
}

// Args are the arguments of the audit's procedures, and of the shop's checkout.
type Args struct {
	Op     int      `json:"op,omitempty"`
	Roles  []string `json:"roles,omitempty"` // the keys in the procedure's order, whatever the request's
	Amount int64    `json:"amount,omitempty"`
	// Witness is a new key in which the call also stores its result, so that an outcome
	// that no client heard can be learnt without sending the call again.
	Witness string `json:"witness,omitempty"`
	Seats   int    `json:"seats,omitempty"`
	Toil    int    `json:"toil,omitempty"` // turns of an idle loop, which make the call dear
}

// A Value is what the audit's own objects hold.
type Value struct {
	By  int   `json:"by"` // the operation that wrote it
	N   int64 `json:"n"`
	Log []int `json:"log"`
}

// JSON returns the value as it is sent.
func (v Value) JSON() json.RawMessage {
	if v.Log == nil {
		v.Log = []int{}
	}
	text, _ := json.Marshal(v)
	return text
}

// Outcome is what an attempt told its client.
type Outcome string

const (
	OK       Outcome = "ok" // also the 404 of an absent key
	Rejected Outcome = "rejected"
	Refused  Outcome = "refused" // also a connection that was never made
	Unknown  Outcome = "unknown" // also a broken connection, or silence
)

// An Attempt is one HTTP exchange; for a listing, those of all its pages.
type Attempt struct {
	Proxy      string
	Sent, Done time.Duration
	Timeout    time.Duration `json:",omitempty"` // what Fletch-Timeout said
	Waited     time.Duration `json:",omitempty"` // from when the request had been written; for a listing, its last page's
	Outcome    Outcome
	Status     int             `json:",omitempty"` // 0 without an answer
	RetryAfter bool            `json:",omitempty"`
	Body       json.RawMessage `json:",omitempty"`
}

// Final reports whether the attempt settles its operation.
func (a Attempt) Final() bool { return a.Outcome == OK || a.Outcome == Rejected }

// Answer returns the final answer that arrived first, or nil.
func (op *Op) Answer() *Attempt {
	var first *Attempt
	for i, a := range op.Attempts {
		if a.Final() && (first == nil || a.Done < first.Done) {
			first = &op.Attempts[i]
		}
	}
	return first
}

// Start returns when the first attempt that was not refused was sent: the operation can have had
// no effect before that. If all were refused it never had one, and possible is false.
func (op *Op) Start() (start time.Duration, possible bool) {
	for _, a := range op.Attempts {
		if a.Outcome != Refused && (!possible || a.Sent < start) {
			start, possible = a.Sent, true
		}
	}
	return start, possible
}

// Writes reports whether the operation may change an object.
func (op *Op) Writes() bool {
	return len(op.Request.Put)+len(op.Request.Delete)+len(op.Request.Write) > 0
}

// Witness returns the key in which a call stores its result, if it has one.
func (op *Op) Witness() string {
	if op.Request.Args == nil {
		return ""
	}
	return op.Request.Args.Witness
}

// Save writes the record as gzipped JSON.
func (r *Record) Save(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	zipped, _ := gzip.NewWriterLevel(file, gzip.BestSpeed)
	return errors.Join(json.NewEncoder(zipped).Encode(r), zipped.Close(), file.Close())
}

// Load reads what Save wrote.
func Load(path string) (*Record, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	zipped, err := gzip.NewReader(file)
	if err != nil {
		return nil, err
	}
	r := new(Record)
	return r, json.NewDecoder(zipped).Decode(r)
}
