package node

import (
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/backup"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

// Part returns a shelf's part of a cut, or nil if this proxy has none, or its marker has no witness yet.
func (n *Node) Part(cut atlas.Version, shelf object.ShelfID) *backup.Part {
	if part := n.replicas.parts.Find(cut, shelf); part != nil && n.witness.Covers(shelf, part.CapturedAt) {
		return part
	}
	return nil
}

// witnessParts finds witnesses for new parts, before anybody asks for those.
func (r *replicaSet) witnessParts() {
	for shelf, part := range r.parts.All {
		r.witness.Covers(shelf, part.CapturedAt)
	}
}

// Restore loads some objects, at least one, for the restore with some ID.
func (n *Node) Restore(id string, objects []wire.Restored, timeout time.Duration, done func(Answer)) {
	if refused := n.readiness().vetRestore(id, objects); refused != nil {
		done(Answer{Outcome: *refused})
	} else {
		n.origin.Restore(objects, timeout, func(outcome object.Outcome) { done(Answer{Outcome: outcome}) })
	}
}

func (r readiness) vetRestore(id string, objects []wire.Restored) *object.Outcome {
	switch restore := &r.view.Restore; {
	case r.obstacle() != "":
		return refusal(object.Unavailable, "%s", r.obstacle())
	case restore.Stage < atlas.Loading:
		return refusal(object.Unavailable, "this proxy knows of no restore that is loading")
	case restore.Stage > atlas.Loading || restore.ID != id:
		return refusal(object.Invalid, "that restore is not loading")
	}
	for i := range objects {
		if refused := r.vetRegion(objects[i].Key); refused != nil {
			return refused
		}
	}
	return nil
}

// markIfDue has the shelves that are led here log the markers whose time has come.
func (r *replicaSet) markIfDue() {
	if len(r.env.View.Cuts) == 0 {
		return
	}
	for _, s := range r.shelves {
		if s.leads() {
			s.leader.Markers.MarkIfDue(r.host.Wall)
		}
	}
}
