package watch

import (
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/env"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

// The feed got version 2 of a seat, "sold", at 10 s. It is now 20 s.
func TestAStateThatItsShelfContradictsGoesStale(t *testing.T) {
	type word struct {
		version object.Version
		value   string // "?" is left out, and "" absent
		readAt  int    // seconds
	}
	for name, c := range map[string]struct {
		words []word
		live  bool
	}{
		"the same":                   {[]word{{2, "?", 19}}, true},
		"a lower version":            {[]word{{1, "free", 19}}, false},
		"a lower one, absent":        {[]word{{1, "", 19}}, false},
		"another value":              {[]word{{2, "held", 19}}, false},
		"a lower one that grows":     {[]word{{1, "free", 18}, {2, "?", 19}}, false},
		"a lower one that passes it": {[]word{{1, "free", 17}, {3, "held", 18}, {3, "?", 19}}, true},
		"a lower one, and its own":   {[]word{{1, "free", 18}, {2, "sold", 19}}, true},
		"a late answer":              {[]word{{1, "free", 10}, {2, "?", 19}}, true},
	} {
		e := &env.Env{Now: 10 * time.Second}
		w, f := New(e, nil, nil, 0), &feed{}
		hear := func(m word) {
			state := wire.State{Version: m.version, Exists: m.value != ""}
			if m.value != "?" {
				state.Value = []byte(m.value)
			}
			w.take(f, &state, proof{sentAt: time.Duration(m.readAt) * time.Second}, 0)
		}
		hear(word{2, "sold", 9})
		e.Now = 20 * time.Second
		if f.has(e.Now) != 0 {
			t.Error("a stale feed would not get the value to compare")
		}
		for _, m := range c.words {
			hear(m)
		}
		if live := e.Now-f.AsOf < StaleAfter; live != c.live {
			t.Errorf("after %s, live is %v", name, live)
		}
	}
}
