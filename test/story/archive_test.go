package story_test

import (
	"slices"
	"testing"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/sim/story"
)

// The outcomes of one window's requests, 16 at first, must be more than a throttle lets out at once.
const verboseSource = `
def add(objects, args):
    objects[0].value += 1
    return "x" * 260000
`

// P3. Retries that come together have more bytes of outcomes than a holder may send at once. A receipt that
// has to wait for its turn must not pass for a missing one, whether it is in the holder's archive or in another's.
func TestAReceiptThatWaitsForItsTurnStillCounts(t *testing.T) {
	for _, holder := range []string{"osaka-2", "tokyo-2"} {
		t.Run(holder, func(t *testing.T) {
			story.Run(t, func(s *story.Stage) {
				key := s.Create("osaka-2")
				s.Deploy("osaka-1", "verbose", verboseSource)
				var ops []*object.Operation
				var versions [][]object.Version
				for range 30 {
					op := s.Call("verbose", "add", []object.Key{key}, nil, nil)
					ops, versions = append(ops, op), append(versions, s.Succeeded(s.Do("osaka-2", op)).Outcome.Versions)
				}
				s.MustPut(holder, key, "0")

				var retries []*story.Pending
				for _, op := range ops {
					retries = append(retries, s.Submit(holder, op))
				}
				s.Finish(retries...)
				for i, retry := range retries {
					if !slices.Equal(retry.Outcome.Versions, versions[i]) {
						t.Errorf("operation %d made version %v, and its retry %v", i, versions[i], retry.Outcome.Versions)
					}
				}
				s.Expect(holder, key, "0")
			}, story.Pull)
		})
	}
}
