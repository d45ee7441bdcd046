package procedure

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
	"go.starlark.net/starlark"
	"go.starlark.net/starlarkstruct"
	"go.starlark.net/syntax"

	"github.com/halden-market/fletch/internal/core/object"
)

// tool is a built-in function that a shop needs and Starlark lacks. Like any other, it has paid for a few visits
// of its arguments before it is called (see meter.payFunction). It pays here for the rest.
type tool func(m *meter, name string, args starlark.Tuple, kwargs []starlark.Tuple) (starlark.Value, error)

var (
	tools     = map[string]tool{"sum": (*meter).sum, "round": (*meter).round, "zfill": (*meter).zfill, "hmac_sha256": (*meter).hmac}
	jsonTools = map[string]tool{"encode": (*meter).encodeJSON, "decode": (*meter).decodeJSON}
)

// addTools adds them to an environment. Each call of one is charged to the meter that payer returns.
func addTools(names starlark.StringDict, payer func() *meter) starlark.StringDict {
	bind := func(name string, t tool) *starlark.Builtin {
		return starlark.NewBuiltin(name, func(_ *starlark.Thread, _ *starlark.Builtin, args starlark.Tuple, kwargs []starlark.Tuple) (starlark.Value, error) {
			return t(payer(), name, args, kwargs)
		})
	}
	for name, t := range tools {
		names[name] = bind(name, t)
	}
	members := starlark.StringDict{}
	for name, t := range jsonTools {
		members[name] = bind("json."+name, t)
	}
	names["json"] = &starlarkstruct.Module{Name: "json", Members: members}
	return names
}

func isNumber(v starlark.Value) bool {
	_, isInt := v.(starlark.Int)
	return isInt || isFloat(v)
}

func (m *meter) sum(name string, args starlark.Tuple, kwargs []starlark.Tuple) (starlark.Value, error) {
	var numbers starlark.Iterable
	var total starlark.Value = starlark.MakeInt(0)
	err := starlark.UnpackArgs(name, args, kwargs, "numbers", &numbers, "start?", &total)
	if err != nil {
		return nil, err
	}
	for number := range starlark.Elements(numbers) {
		if !isNumber(total) || !isNumber(number) {
			return nil, fmt.Errorf("sum adds numbers, not %s and %s", total.Type(), number.Type())
		}
		if total, err = m.apply(syntax.PLUS, total, number); err != nil {
			return nil, err
		}
	}
	return total, nil
}

const maxDigits = 20

// round takes a half to the even neighbour, as Python does.
func (m *meter) round(name string, args starlark.Tuple, kwargs []starlark.Tuple) (starlark.Value, error) {
	var number starlark.Value
	var digits starlark.Value = starlark.None
	if err := starlark.UnpackArgs(name, args, kwargs, "number", &number, "ndigits?", &digits); err != nil {
		return nil, err
	}
	places, err := starlark.AsInt32(digits)
	if !isNumber(number) || digits != starlark.None && (err != nil || places < 0 || places > maxDigits) {
		return nil, fmt.Errorf("round takes a number, and perhaps 0 to %d digits", maxDigits)
	}
	f, isFloat := number.(starlark.Float)
	if !isFloat {
		return number, nil
	}
	if digits == starlark.None {
		whole, err := starlark.NumberToInt(starlark.Float(math.RoundToEven(float64(f))))
		return whole, cmp.Or(err, m.shallow(whole))
	}
	const stepsToConvert = 200
	literal := strconv.FormatFloat(float64(f), 'f', places, 64)
	rounded, err := strconv.ParseFloat(literal, 64)
	return starlark.Float(rounded), cmp.Or(err, m.pay(stepsToConvert), m.payParsed(literal, rounded))
}

// zfill makes numbers sort in keys as they do as numbers.
func (m *meter) zfill(name string, args starlark.Tuple, kwargs []starlark.Tuple) (starlark.Value, error) {
	var number starlark.Int
	var width int
	if err := starlark.UnpackArgs(name, args, kwargs, "number", &number, "width", &width); err != nil {
		return nil, err
	}
	if width < 0 || width > object.MaxKeyBytes {
		return nil, fmt.Errorf("zfill: the width is 0 to %d", object.MaxKeyBytes)
	}
	text := number.String()
	digits := strings.TrimPrefix(text, "-")
	filled := starlark.String(text[:len(text)-len(digits)] + strings.Repeat("0", max(width-len(text), 0)) + digits)
	return filled, m.pay(stepsPerBigInt + len(filled)/bytesPerStep)
}

var encodings = map[string]func([]byte) string{"hex": hex.EncodeToString, "base64": base64.StdEncoding.EncodeToString}

func (m *meter) hmac(name string, args starlark.Tuple, kwargs []starlark.Tuple) (starlark.Value, error) {
	var key, message starlark.Value
	encoding := "hex"
	if err := starlark.UnpackArgs(name, args, kwargs, "key", &key, "message", &message, "encoding?", &encoding); err != nil {
		return nil, err
	}
	for _, v := range []starlark.Value{key, message} {
		if kind := v.Type(); kind != "string" && kind != "bytes" {
			return nil, fmt.Errorf("%s takes strings or bytes, not %s", name, kind)
		}
	}
	if encodings[encoding] == nil {
		return nil, fmt.Errorf(`%s: the encoding is "hex" or "base64"`, name)
	}
	const stepsToBegin = 200
	if err := m.pay(stepsToBegin); err != nil {
		return nil, err
	}
	mac := hmac.New(sha256.New, []byte(octets(key)))
	mac.Write([]byte(octets(message)))
	return starlark.String(encodings[encoding](mac.Sum(nil))), nil
}

func (m *meter) encodeJSON(name string, args starlark.Tuple, kwargs []starlark.Tuple) (starlark.Value, error) {
	var value starlark.Value
	if err := starlark.UnpackPositionalArgs(name, args, kwargs, 1, &value); err != nil {
		return nil, err
	}
	encoded, err := (&encoder{meter: m}).encode(value)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	return starlark.String(encoded), nil
}

// decodeJSON is as strict as the API, since the text may come from anybody. With no exceptions in the language,
// a default is the only way to reject a text that is bad.
func (m *meter) decodeJSON(name string, args starlark.Tuple, kwargs []starlark.Tuple) (starlark.Value, error) {
	var text string
	var otherwise starlark.Value
	if err := starlark.UnpackArgs(name, args, kwargs, "text", &text, "default?", &otherwise); err != nil {
		return nil, err
	}
	if err := m.pay(stepsPerDict + len(text)); err != nil {
		return nil, err
	}
	if m.parser == nil {
		m.parser = &decoder{meter: m}
	}
	value, err := starlark.Value(nil), errors.New("the text is not JSON, or has a name twice in one object")
	if jsontext.Value(text).IsValid() {
		value, _, err = m.parser.decode([]byte(text))
	}
	switch {
	case err == nil:
		return value, nil
	case otherwise != nil && m.exhausted == nil:
		return otherwise, nil
	}
	return nil, fmt.Errorf("%s: %w", name, err)
}
