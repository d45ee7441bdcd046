package client

import (
	"encoding/json"
	"strings"
	"testing"
)

type latin1 struct{}

func (latin1) MarshalText() ([]byte, error) { return []byte("M\xfcller"), nil }

type label string

func (label) MarshalText() ([]byte, error) { return []byte("fine"), nil }

func TestTextThatIsNotUTF8IsNeverRewritten(t *testing.T) {
	type name struct{ Last string }
	const bad = "M\xfcller"
	c, err := NewInformed(Config{URLs: []string{"http://127.0.0.1:0"}, Token: "t"})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	for _, value := range []any{bad, []string{bad}, map[string]int{bad: 1}, map[label]int{bad: 1}, &name{bad}, struct{ name }{name{bad}}, latin1{}, Call{Args: []any{nil, bad}}} {
		if body, err := encode(value); err == nil {
			t.Fatalf("%#v is sent as %s", value, body)
		}
		if _, err := c.Put(t.Context(), "k", value); OutcomeOf(err) != Refused {
			t.Errorf("a put of %#v ends with %v", value, err)
		}
	}
	_, erasure := c.BeginErasure(t.Context(), bad, 1)
	_, feed := c.PutFeed(t.Context(), Feed{Name: "f", Prefix: bad})
	_, endpoint := c.PutEndpoint(t.Context(), Endpoint{Name: "e", URL: bad})
	_, whole := c.fetchPage(t.Context(), "f", FeedRead{FeedStart: FeedStart{Prefix: bad}})
	_, page := whole()
	for _, err := range []error{erasure, feed, endpoint, page} {
		if err == nil || !strings.Contains(err.Error(), "UTF-8") {
			t.Errorf("a command ends with %v", err)
		}
	}
	good := struct {
		Raw     json.RawMessage
		Text    []string
		Bytes   []byte
		Skipped string `json:"-"`
	}{json.RawMessage(`"\ufffd"`), []string{"\ufffd", `\ufffd`}, []byte(bad), bad}
	if _, err := encode(good); err != nil {
		t.Error(err)
	}
}

func TestALargeFloatIsWrittenWithItsOwnDigits(t *testing.T) {
	type ring struct {
		*ring
		N float64
	}
	const large = float64(1 << 60)
	cycle := &ring{N: large}
	cycle.ring = cycle
	for want, value := range map[string]any{
		`1152921504606846976`:                                      large,
		`{"N":1152921504606846976}`:                                cycle,
		`[true,-1152921504606846976,1073741824]`:                   []any{true, -large, float32(1 << 30)},
		`{"\"1152921504606847000":1152921504606846976}`:            map[string]any{`"1152921504606847000`: large},
		`[1152921504606847000,10000000000000000,1e+21,20000000.5]`: []any{int64(1152921504606847000), 1e16, 1e21, 20000000.5},
	} {
		if got, err := encode(value); err != nil || string(got) != want {
			t.Errorf("got %s and %v, want %s", got, err, want)
		}
	}
	if got, err := encode([]any{large, int64(1152921504606847000)}); err == nil {
		t.Errorf("two numbers that look alike are sent as %s", got)
	}
}
