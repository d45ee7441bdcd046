package procedure

import (
	"bytes"
	"encoding/json"
	"math/big"
	"reflect"
	"strings"
	"testing"
)

// FuzzJSON holds the decoder and the encoder to encoding/json.
func FuzzJSON(f *testing.F) {
	for _, seed := range []string{
		`null`, `true`, ` [ false , {} ] `, `{"a":1,"b":{"c":[]},"a":2}`, `{"a":1,}`, `[1,]`, `[,1]`, `[1 2]`, `{1:2}`, `tru`, "1\x00",
		`-0`, `-0.0`, `01`, `1.`, `-`, `1e`, `1E+2`, `1.50`, `1e21`, `1e-7`, `1e999`, `-9223372036854775808`, `18446744073709551616`,
		`"\"\\\/\b\f\n\r\t\u0000\u001f"`, `"\ud83d\ude00"`, `"\ud83dx"`, `"\ude00\ud83d\ude00"`, `"\u12"`, `"\u+123"`, `"\x"`, `"é😀"`, "\"\xff\"", "\"\n\"", `"\`,
	} {
		f.Add([]byte(seed))
	}
	d := decoder{meter: new(meter)}
	f.Fuzz(func(t *testing.T, data []byte) {
		if len(data) == 0 || len(data) > 10_000 {
			return
		}
		d.meter.forget()
		d.meter.reset(0, nil, MaxTime)
		value, canonical, err := d.decode(data)
		malformed := err != nil && strings.HasPrefix(err.Error(), "malformed")
		if valid := json.Valid(data); valid && malformed || !valid && err == nil {
			t.Fatalf("%q: valid is %v, but the error is %v", data, valid, err)
		}
		if err != nil {
			return
		}
		encoded, err := (&encoder{meter: d.meter}).encode(value)
		if err != nil || canonical && !bytes.Equal(encoded, data) || !reflect.DeepEqual(reference(t, encoded), reference(t, data)) {
			t.Fatalf("%q (canonical: %v) came back as %q, %v", data, canonical, encoded, err)
		}
	})
}

func reference(t *testing.T, data []byte) (value any) {
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.UseNumber()
	if err := decoder.Decode(&value); err != nil {
		t.Fatalf("%q: %v", data, err)
	}
	return exactNumbers(value)
}

type integer string

func exactNumbers(value any) any {
	switch v := value.(type) {
	case json.Number:
		if n, ok := new(big.Int).SetString(string(v), 10); ok {
			return integer(n.String())
		}
		f, _ := v.Float64()
		return f
	case []any:
		for i := range v {
			v[i] = exactNumbers(v[i])
		}
	case map[string]any:
		for key := range v {
			v[key] = exactNumbers(v[key])
		}
	}
	return value
}
