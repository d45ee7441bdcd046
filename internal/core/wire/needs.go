package wire

import (
	"github.com/halden-market/fletch/internal/core/object"
)

//go:generate go run -C ../../../tools ./encoders $PWD/needs.go needs_gen.go
//msgp:tuple Needs

// Needs hands a request back to its origin, with the keys that its call has found. The origin sends
// it again with those. It is only a hint: another copy of the request may run at any time.
type Needs struct {
	RequestID uint64
	Keys      []object.Key
}
