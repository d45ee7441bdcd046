package client

import (
	"encoding/json"
	"testing"
)

type latin1 struct{}

func (latin1) MarshalText() ([]byte, error) { return []byte("M\xfcller"), nil }

func TestTextThatIsNotUTF8IsNeverRewritten(t *testing.T) {
	type name struct{ Last string }
	const bad = "M\xfcller"
	c, err := NewInformed(Config{URLs: []string{"http://127.0.0.1:0"}, Token: "t"})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	for _, value := range []any{bad, []string{bad}, map[string]int{bad: 1}, &name{bad}, struct{ name }{name{bad}}, latin1{}, Call{Args: []any{nil, bad}}} {
		if body, err := encode(value); err == nil {
			t.Fatalf("%#v is sent as %s", value, body)
		}
		if _, err := c.Put(t.Context(), "k", value); OutcomeOf(err) != Refused {
			t.Errorf("a put of %#v ends with %v", value, err)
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
