package api

import (
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
)

func TestAQueueIsNotCalledTravel(t *testing.T) {
	for holder, want := range map[object.ProxyID][2]time.Duration{1: {700, 0}, 2: {600, 100}} {
		if queue, travel := splitWait(1, &node.Answer{Holder: holder, Queue: 600, Gather: 10, Commit: 21}, 731); [2]time.Duration{queue, travel} != want {
			t.Errorf("with proxy %d as the holder, the queue is %d and the travel %d", holder, queue, travel)
		}
	}
}
