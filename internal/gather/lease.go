package gather

import (
	"github.com/halden-market/fletch/internal/object"
	"github.com/halden-market/fletch/internal/wire"
)

func (d *Desk) onRent(m *wire.Rent) {
	drafted, committed := d.object(m.Key), d.keeper.Committed.Objects[m.Key]
	if drafted == nil || committed == nil {
		return
	}
	for range m.Served { // placement must see the demand that leases hide
		d.ledger.Read(m.Key, d.router.RegionOf(m.Hub), d.router.Now)
	}
	settled := drafted.Moves == committed.Moves && drafted.Version == committed.Version
	if settled && committed.Exists() && drafted.Home == 0 && !d.keeper.Draft.Sealed {
		d.keeper.Grants.Consider(m, committed)
	}
}

// free reports whether some objects may be written or given, and recalls all leases on them.
func (d *Desk) free(keys ...object.Key) bool {
	all := true
	for _, key := range keys {
		all = d.keeper.Grants.Free(key) && all
	}
	return all
}
