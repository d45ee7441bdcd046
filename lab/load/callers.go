package load

import (
	"fmt"
	"slices"
	"time"
)

// Callers is how those who make the load behave when it goes badly. It is a flag's value.
type Callers uint8

const (
	// Shoppers heed Retry-After, and send a copy to another proxy whenever an attempt meets with silence.
	Shoppers Callers = iota
	// Rude callers send such copies too, and ignore Retry-After.
	Rude
	// Loyal callers heed it, and send no copy while their proxy shows life, like Fletch's own clients.
	Loyal
)

// Loyalty is the longest that a Loyal caller waits without a copy.
const Loyalty = 3 * time.Second

var callersNames = []string{"shoppers", "rude", "loyal"}

func (c Callers) String() string { return callersNames[c] }

// Type names the flag's value in its help.
func (Callers) Type() string { return "kind" }

// Set takes a name.
func (c *Callers) Set(name string) error {
	i := slices.Index(callersNames, name)
	if i < 0 {
		return fmt.Errorf("try one of %v", callersNames)
	}
	*c = Callers(i)
	return nil
}
