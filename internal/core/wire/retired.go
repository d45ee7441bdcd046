package wire

import "github.com/halden-market/fletch/internal/core/object"

//go:generate go run -C ../../../tools ./encoders $PWD/retired.go retired_gen.go

// Builds of format 1 send these during a recovery. This one decodes them, and ignores them.

// Round is part of the others.
type Round struct {
	Epoch        uint32
	Term, Number uint64
}

// FetchReplica is no longer answered.
type FetchReplica struct {
	Successor, Lost object.ShelfID
	Round           Round
	Offset          int
}

// InventoryRequest is no longer answered.
type InventoryRequest struct {
	Successor, To         object.ShelfID
	Round                 Round
	Offset                int
	Keys                  []object.Key
	Buckets               []object.BucketID
	KeysBefore, KeysAfter int
	WithParcels           bool
	KeepWatching          bool
}

// InventoryPage is no longer asked for.
type InventoryPage struct {
	Successor, Shelf object.ShelfID
	Survivor         object.ProxyID
	Round            Round
	Digest           uint64
	Size, Offset     int
	Data             []byte
	Heard, Time      object.Millis
	NeedsKeys        bool
}
