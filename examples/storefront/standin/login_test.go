package standin

import (
	"strings"
	"testing"
)

func TestEachPersonHasOneShortSubject(t *testing.T) {
	owners := map[string]string{}
	for _, names := range [][]string{
		{"alice", "Alice", " ALICE ", "ａｌｉｃｅ"},
		{"zoë lee", "Zoe\u0308\u00a0 LEE"},
		{"zoe lee"},
		{strings.Repeat("ж", 40), strings.Repeat("Ж", 40)},
		{strings.Repeat("ж", 39) + "а"},
		{strings.Repeat("/", 400)},
		{"🎫"},
		{"Zoë ❤\ufe0f", "zoë ❤"},
	} {
		want, _ := subjectOf(names[0])
		for _, name := range names {
			if got, err := subjectOf(name); err != nil || got != want || len(got) > 40 || owners[got] != "" {
				t.Errorf("%q has %q (%v), and %q has %q", name, got, err, names[0], want)
			}
		}
		owners[want] = names[0]
		if taken, _ := subjectOf(want); want != names[0] && taken == want {
			t.Errorf("the name %q gets the account of %q", want, names[0])
		}
	}
	for _, name := range []string{"", "  ", "ali\u200bce", "alice\n", "\u202eecila"} {
		if got, err := subjectOf(name); err == nil {
			t.Errorf("%q has %q", name, got)
		}
	}
}
