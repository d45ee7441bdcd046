package client_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/halden-market/fletch/client"
)

// A deadline of two seconds, which is longer than HedgeAfter, is the control.
func TestShortDeadlinesLoseOnlyTheReadThatFindsAProxySilent(t *testing.T) {
	for _, deadline := range []time.Duration{2 * time.Second, 800 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			c, err := client.NewInformed(client.Config{URLs: []string{"http://silent", "http://up"}, Token: "t", Transport: silentRegion{}})
			if err != nil {
				t.Fatal(err)
			}
			for i := range 15 {
				ctx, cancel := context.WithTimeout(t.Context(), deadline)
				if _, err := c.Get(ctx, "k"); err != nil && i > 0 {
					t.Errorf("with a deadline of %v, read %d ends with %v", deadline, i+1, err)
				}
				cancel()
			}
		})
	}
}
