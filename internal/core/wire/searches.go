package wire

import (
	"github.com/halden-market/fletch/internal/core/object"
)

//go:generate go run -C ../../../tools ./encoders $PWD/searches.go searches_gen.go
//msgp:tuple Sought Searches

// Sought is one proxy's Search. Whoever holds one of the objects tells that proxy.
type Sought struct {
	Seeker object.ProxyID
	Keys   []object.Key
}

// Searches go from a seeker to its hub, from there to all hubs, and from each to the proxies of its region.
type Searches struct {
	Of       []Sought
	HopsLeft uint8 // after this one
}
