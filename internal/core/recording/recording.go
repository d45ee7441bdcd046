// Package recording is all that a proxy's core knows of the change feeds' store, which has files and locks and so
// is outside it. The core hands the store what commits, and keeps its log until that is safe. Package changefeed has the argument.
package recording

import (
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/env"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/shelf"
	"github.com/halden-market/fletch/internal/core/traffic"
)

// Recorder is the core's way to its proxy's store.
type Recorder interface {
	// Attach records what is published in a committed state from now on.
	Attach(state *shelf.State, scale env.Scale)
	// SetHeads lists the streams of this proxy's replicas, and tells a time that has surely come.
	SetHeads(heads []Head, past object.Millis, stepped bool)
	// Forget discards the records of a shelf whose log here has turned out to be of another history.
	Forget(id object.ShelfID)
	// Refuses reports whether a shelf must make no more records for now. See Refusal.
	Refuses(a *atlas.Atlas, state *shelf.State) bool
	// Copied reports whether enough others have this proxy's records: most keepers if it is leaving, and otherwise all that are up.
	Copied(a *atlas.Atlas, self object.ProxyID) bool
	// Trouble is for the cluster's status.
	Trouble(a *atlas.Atlas, self object.ProxyID) traffic.FeedTrouble
	// AskSync has all records so far synced soon.
	AskSync() Ticket
	// Synced reports whether a shelf's records from before a ticket are all on the disk.
	Synced(id object.ShelfID, t Ticket) bool
}

// Ticket stands for a sync that has been asked for.
type Ticket uint64

// Head is how far a replica of this proxy has come with a stream.
type Head struct {
	Feed   atlas.Version
	Shelf  object.ShelfID
	Length uint64
	Sum    uint32
	// Drafted is a leader's length with the records that have yet to commit.
	Drafted uint64
	// InTouch is set if it has lately heard from its group, and Leads if it serves the shelf.
	InTouch, Leads bool
}

// Refusal is the detail of a write whose change could not be kept.
const Refusal = "too few of the shelf's replicas can keep this change for its feed: give their disks room, or lower the feed's limits"

// Barrier remembers the last sync that Secure has asked for.
type Barrier struct {
	records uint64
	ticket  Ticket
}

// Secure has the records of a state synced, and reports whether they all are.
func (b *Barrier) Secure(r Recorder, state *shelf.State) bool {
	var records uint64
	for _, s := range state.Feeding.Streams {
		records += s.Length
	}
	if records != b.records {
		*b = Barrier{records, r.AskSync()}
	}
	return r.Synced(state.ID, b.ticket)
}

// Nothing is the recorder of a proxy without a store.
var Nothing Recorder = nothing{}

type nothing struct{}

func (nothing) Attach(*shelf.State, env.Scale)                                  {}
func (nothing) SetHeads([]Head, object.Millis, bool)                            {}
func (nothing) Forget(object.ShelfID)                                           {}
func (nothing) Refuses(*atlas.Atlas, *shelf.State) bool                         { return false }
func (nothing) Copied(*atlas.Atlas, object.ProxyID) bool                        { return true }
func (nothing) Trouble(*atlas.Atlas, object.ProxyID) (none traffic.FeedTrouble) { return none }
func (nothing) AskSync() Ticket                                                 { return 0 }
func (nothing) Synced(object.ShelfID, Ticket) bool                              { return true }
