package transport

import (
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/replica"
)

// A starved proxy may drop a message (bug 1912), so each is sent again until it arrives, as the core does.
func TestRepeatedMessagesGoAroundABrokenPair(t *testing.T) { sendAroundABrokenPair(t, time.Second) }

// sendAroundABrokenPair has every node send to every other, just as their link has broken.
func sendAroundABrokenPair(t *testing.T, repeatAfter time.Duration) {
	layouts := map[string]struct {
		regions       []string
		first, second []int // positions among the nodes
	}{
		"a region of two":      {repeat(2, "a", "b"), []int{0}, []int{1}},
		"a proxy and a region": {repeat(2, "a", "b"), []int{0}, []int{2, 3}},
		"two regions":          {repeat(2, "a", "b", "c"), []int{0, 1}, []int{2, 3}},
		"all regions but one":  {repeat(1, "a", "b", "c", "d", "e", "f", "g"), []int{0}, []int{1, 2, 3, 4, 5}},
	}
	for name, layout := range layouts {
		for fault, limits := range map[string][2]int64{"cut": {1, 1}, "one way": {1, 0}, "large packets": {4000, 4000}} {
			t.Run(name+", "+fault, func(t *testing.T) {
				t.Parallel()
				c := planCluster(t, layout.regions...)
				pick := func(positions []int) (nodes []*node) {
					for _, i := range positions {
						nodes = append(nodes, c.nodes[i])
					}
					return nodes
				}
				c.runWithCable(pick(layout.first), pick(layout.second)).limit(limits[0], limits[1])
				var sentAt time.Time
				eventually(t, "all arrive", func() (all bool) {
					all = true
					due := sentAt.IsZero() || time.Since(sentAt) > repeatAfter
					for _, from := range c.nodes {
						for _, to := range c.nodes {
							missing := from != to && !to.has(from, 1)
							if missing && due {
								from.Send(to.id, &replica.Message{Index: 1, Context: make([]byte, 30_000)})
								sentAt = time.Now()
							}
							all = all && !missing
						}
						if due {
							from.Flush()
						}
					}
					return all
				})
			})
		}
	}
}
