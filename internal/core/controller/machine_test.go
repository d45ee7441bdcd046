package controller

import (
	"bytes"
	"runtime"
	"strings"
	"testing"

	"github.com/halden-market/fletch/internal/core/atlas"
)

// A recovery of the atlas reads entries that were never applied. The last alone lacks what the earlier ones changed.
func TestAbridgedEntriesAddUpToTheWholeAtlas(t *testing.T) {
	first := &atlas.Atlas{Version: atlas.FirstReplicated, Modules: []atlas.Module{{Name: "kept"}}, Endpoints: []atlas.Endpoint{{Name: "removed"}}}
	last := first
	var entries [][]byte
	for _, change := range []func(*atlas.Atlas){
		func(a *atlas.Atlas) { a.Tokens = []atlas.Token{{Name: "added"}} },
		func(a *atlas.Atlas) { a.Endpoints = nil },
		func(a *atlas.Atlas) { a.Past++ },
	} {
		next := last.Edit()
		change(next)
		next.Stamp(last)
		data, _ := next.Abridged().MarshalMsg(nil)
		entries, last = append(entries, data), next
	}
	want, _ := last.MarshalMsg(nil)

	m := &Machine{Atlas: first}
	proposed, err := m.After(entries...)
	if err != nil {
		t.Fatal(err)
	}
	if got, _ := proposed.MarshalMsg(nil); !bytes.Equal(got, want) {
		t.Errorf("the entries lead to %+v", proposed)
	}
	for i, data := range entries {
		m.Apply(uint64(i), data)
	}
	var snapshot bytes.Buffer
	if err := m.Snapshot()(&snapshot); err != nil || !bytes.Contains(snapshot.Bytes(), want) {
		t.Errorf("the snapshot lacks the whole atlas: %v", err)
	}
}

func TestTheFirstReplicatedVersionTakesNothingFromAnotherHistory(t *testing.T) {
	previous := &atlas.Atlas{Version: 2, Tokens: []atlas.Token{{Name: "ours"}}}
	next := previous.Edit()
	next.Version = atlas.FirstReplicated
	next.Stamp(previous)
	data, _ := next.Abridged().MarshalMsg(nil)
	m := &Machine{Atlas: &atlas.Atlas{Version: 2, Tokens: []atlas.Token{{Name: "theirs"}}}}
	if m.Apply(1, data); m.Atlas.Tokens[0].Name != "ours" {
		t.Errorf("it has the tokens %v", m.Atlas.Tokens)
	}
}

func TestAReplayDoesNotEncodeTheSetupForEachEntry(t *testing.T) {
	const size, entries = 4 << 20, 50
	last := &atlas.Atlas{Version: atlas.FirstReplicated, Modules: []atlas.Module{{Name: "large", Source: strings.Repeat("x", size)}}}
	m := &Machine{Atlas: last}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for i := range uint64(entries) {
		next := last.Edit()
		next.Stamp(last)
		data, _ := next.Abridged().MarshalMsg(nil)
		m.Apply(i, data)
		last = next
	}
	runtime.ReadMemStats(&after)
	if took := after.TotalAlloc - before.TotalAlloc; took > size*entries/2 || m.Size() < size {
		t.Errorf("it took %d bytes, and its size is %d", took, m.Size())
	}
}
