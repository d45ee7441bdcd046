package api

import (
	"fmt"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

func TestAWaitingRequestKeepsNoIndexOfItsNames(t *testing.T) {
	const requests = 4 // all fit in the window
	var names strings.Builder
	for i := range 20_000 {
		fmt.Fprintf(&names, `"%x":0,`, i)
	}
	body := "{" + names.String() + `"":0}`
	h := start(t, Config{Limits: Limits{Read: time.Hour}})
	h.server.gate.Close() // so that no slow machine has one refused
	var waiting atomic.Int32
	proceed := make(chan struct{})
	defer close(proceed)
	h.play(script{before: func() {
		waiting.Add(1)
		<-proceed
	}})

	before := liveHeap()
	for range requests {
		h.dial(t).say(head("PUT /v1/objects/a", "Fletch-Timeout: 60s", fmt.Sprint("Content-Length: ", len(body))) + body)
	}
	eventually(t, "all requests waited for the core", func() bool { return waiting.Load() == requests })
	// A request needs its body and one copy of its value.
	if each := (liveHeap() - before) / requests; each > 4*len(body) {
		t.Errorf("a body of %d bytes kept %d", len(body), each)
	}
}

func liveHeap() int {
	runtime.GC()
	runtime.GC() // the second empties the pools
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}
