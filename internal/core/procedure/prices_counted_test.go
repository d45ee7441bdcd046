//go:build slow

package procedure

import (
	"testing"
	"time"
)

// The clock stands still here, so only bytes are judged.
func TestNoStatementAllocatesFarMoreThanItPays(t *testing.T) {
	tryEveryForm(t, func(*testing.T) Clock { return func() time.Duration { return 0 } })
}
