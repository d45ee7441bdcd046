package object

import "slices"

// Priority says which operations go first when there is not room for all. The lesser goes first.
type Priority uint8

// The priorities.
const (
	High Priority = iota
	Normal
	Low
)

// Priorities has their names, by value.
var Priorities = [...]string{"high", "normal", "low"}

func (p Priority) String() string { return Priorities[p] }

// ParsePriority is the inverse of String.
func ParsePriority(name string) (p Priority, known bool) {
	i := slices.Index(Priorities[:], name)
	return Priority(max(i, 0)), i >= 0
}
