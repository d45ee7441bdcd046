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
		"the same":                   {[]word{{2, "?", 17}, {2, "sold", 18}, {2, "?", 19}}, true},
		"its version, after a gap":   {[]word{{2, "?", 18}, {2, "?", 19}}, false},
		"its value, before the gap":  {[]word{{2, "?", 18}, {2, "sold", 11}, {2, "?", 19}}, false},
		"its value, which is slow":   {[]word{{2, "?", 15}, {2, "?", 16}, {2, "?", 17}, {2, "?", 18}, {2, "sold", 15}, {2, "?", 19}}, true},
		"a lower version":            {[]word{{1, "free", 19}}, false},
		"a lower one, absent":        {[]word{{1, "", 19}}, false},
		"another value":              {[]word{{2, "held", 19}}, false},
		"a lower one that grows":     {[]word{{1, "free", 18}, {2, "?", 19}}, false},
		"a lower one that passes it": {[]word{{1, "free", 17}, {3, "held", 18}, {3, "?", 19}}, true},
		"a lower one, and its own":   {[]word{{1, "free", 18}, {2, "sold", 19}}, true},
		"a late answer":              {[]word{{2, "sold", 18}, {1, "free", 10}, {2, "?", 19}}, true},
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
		for _, m := range c.words {
			hear(m)
		}
		if live := e.Now-f.AsOf < StaleAfter; live != c.live || live == (f.has(e.Now) == 0) {
			t.Errorf("after %s, live is %v, or a read would not fit that", name, live)
		}
	}
}
