package record

import "time"

// Reading is what one consumer got of a feed that has all keys, from before the first write or from a snapshot.
type Reading struct {
	Promise string // the one that it is there for
	Sent    time.Duration
	// Keep is set if the consumer stayed away for longer than the feed keeps changes.
	Keep         time.Duration `json:",omitempty"`
	FromSnapshot bool
	CaughtUp     bool // after the last write
	Pages        []Page
}

// Page is one of a feed.
type Page struct {
	Got      time.Duration
	Snapshot bool     `json:",omitempty"`
	Gaps     []Gap    `json:",omitempty"`
	Changes  []Change `json:",omitempty"`
}

// Gap stands for changes that are gone.
type Gap struct {
	Shelf  int
	Reason string
}

// Change is one of a feed, or an object of its snapshot.
type Change struct {
	Key                  string
	Version, Previous    int64
	Value                *Value
	Operation, Procedure string
	Parts                int
}

// After is how a client sees the object once the change is made.
func (c Change) After() State {
	if c.Value == nil {
		return State{}
	}
	return State{Version: c.Version, Value: c.Value}
}

// Import is one run of fletch import.
type Import struct {
	Rows            map[string]Row
	BadLines        []int
	DryRun, Replace bool
	Disturbed       bool // by faults or a kill, so it need not finish
	Got             time.Duration
	Answer          // with the exit code for a status
	// Before also has the objects that clients created meanwhile.
	Before, After map[string]State
}

// Row is a good one of an import's file.
type Row struct {
	Line  int
	Value Value
}

// Recovery is that of some shelves, amid operations of one key each.
type Recovery struct {
	Planned, Approved time.Duration // when the plan had been shown, and when its approval was sent
	Keys              []string      // all that its report names
}

// Salvage is what a new cluster has of the folders that were left.
type Salvage struct {
	Got     time.Duration
	Output  string
	Objects map[string]State
}

// Demand is an answer that a promise fixes. A command's status is its exit code.
type Demand struct {
	Promise, What string
	Got           time.Duration
	Answer        Answer
	Status        int
	Texts         []string // each must be in the answer
}

// Waits are those after some faults of one kind. A promise bounds their median.
type Waits struct {
	Promise, What string
	From, To      time.Duration
	Each          []time.Duration
	Limit         time.Duration
}
