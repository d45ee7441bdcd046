package report

import "fmt"

// Idle is how the shoppers fared who were connected throughout the play, and did nothing.
type Idle struct {
	// Shoppers were all connected before the play began.
	Shoppers int `json:"shoppers"`
	// Connected counts those whose connection answered a request after it.
	Connected int `json:"connected_at_end"`
	// Lost counts the connections that ended in between. Each such shopper made another, in her region.
	Lost          int    `json:"lost"`
	LongestAwayMs Figure `json:"longest_away_ms"`
}

// Add counts some more shoppers in.
func (i *Idle) Add(more Idle) {
	i.Shoppers += more.Shoppers
	i.Connected += more.Connected
	i.Lost += more.Lost
	i.LongestAwayMs = max(i.LongestAwayMs, more.LongestAwayMs)
}

func (i Idle) String() string {
	return fmt.Sprintf("%d of %d idle shoppers were connected at the end; %d connections were lost, for at most %v ms", i.Connected, i.Shoppers, i.Lost, i.LongestAwayMs)
}
