package procedure

import (
	"strings"
	"testing"
)

func TestAReasonIsTextOrJSON(t *testing.T) {
	for reason, want := range map[string]string{
		``:                               "rejected",
		`'say "no"'`:                     `say "no"`,
		`{"retry": True, "after": None}`: `{"retry":true,"after":null}`,
		`reason = ("a", 1, ["é\x01"])`:   `["a",1,["é\u0001"]]`,
		`None`:                           "null",
		`False`:                          "false",
		`args`:                           `{"price":1.50}`,
		`["x" * 1020]`:                   `["` + strings.Repeat("x", 1020) + `"]`,
		`"x" * 1025`:                     strings.Repeat("x", 1024) + "…",
	} {
		if got := call(mustCompile(t, define("reject("+reason+")")), `{"price":1.50}`).Outcome; got.Detail != want || got.Error {
			t.Errorf("reject(%s): %+v, want %s", reason, got, want)
		}
	}
	for _, reason := range []string{`["x" * 1021]`, `{1: 2}`, `objects[0]`, `f`, `float("nan")`, `b"a"`} {
		if got := call(mustCompile(t, define("reject("+reason+")")), "").Outcome; !got.Error || !strings.Contains(got.Detail, "m.star:2:11: reject: ") {
			t.Errorf("reject(%s): %+v, want an error", reason, got)
		}
	}
}
