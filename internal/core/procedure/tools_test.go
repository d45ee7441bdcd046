package procedure

import (
	"strings"
	"testing"
)

// The results are those of Python 3.
func TestToolsAnswerAsPythonDoes(t *testing.T) {
	for expression, want := range map[string]string{
		`sum([])`:                     `0`,
		`sum([1, 2, 1 << 70])`:        `1180591620717411303427`,
		`sum(range(5), 10)`:           `20`,
		`sum([1, 0.5])`:               `1.5`,
		`sum((0.25, 0.5), start = 1)`: `1.75`,
		`round(7)`:                    `7`,
		`round(2.5)`:                  `2`,
		`round(3.5)`:                  `4`,
		`round(-0.6)`:                 `-1`,
		`round(1e20)`:                 `100000000000000000000`,
		`round(2.675, 2)`:             `2.67`,
		`round(0.125, 2)`:             `0.12`,
		`round(19.99 * 100)`:          `1999`,
		`round(2.5, 0)`:               `2.0`,
		`round(1234, 2)`:              `1234`,
		`round(1.26, ndigits = 1)`:    `1.3`,
		`zfill(7, 3)`:                 `"007"`,
		`zfill(-7, 3)`:                `"-07"`,
		`zfill(1234, 3)`:              `"1234"`,
		`zfill(0, 0)`:                 `"0"`,
		`hmac_sha256("Jefe", "what do ya want for nothing?")`:  `"5bdcc146bf60754e6a042426089575c75a003f089d2739839dec58b964ec3843"`,
		`hmac_sha256(b"\xff" * 100, "é", encoding = "base64")`: `"xeZd+RJ2ryrm3adg+bQwKlJEpM9/8UbzSdApg6pIwKI="`,
	} {
		if got := show(call(mustCompile(t, define("return "+expression)), "")); got != want {
			t.Errorf("%s is %s, not %s", expression, got, want)
		}
	}
}

func TestJSONInAProcedureIsThatOfItsValues(t *testing.T) {
	for expression, want := range map[string]string{
		`json.encode({"b": (1, None), "a": "é"})`:              `"{\"b\":[1,null],\"a\":\"é\"}"`,
		`json.encode(args)`:                                    `"[1.50]"`,
		`json.decode(' {"b": 1.50, "a": [9007199254740993]}')`: `{"b":1.50,"a":[9007199254740993]}`,
		`json.decode("null", default = 1)`:                     `null`,
		`[json.decode(text, None) for text in ["", "{", "1 2", "1e999", "[" * 300 + "]" * 300, '"\\ud83d"', '{"a":1,"a":2}']]`: `[null,null,null,null,null,null,null]`,
		`[json.decode("[1, 1e999]", 0), json.decode("[2]")]`:                                                                   `[0,[2]]`,
	} {
		if got := show(call(mustCompile(t, define("return "+expression)), "[1.50]")); got != want {
			t.Errorf("%s is %s, not %s", expression, got, want)
		}
	}
}

func TestToolsRefuseWhatMakesNoSenseOrCostsTooMuch(t *testing.T) {
	for body, want := range map[string]string{
		`sum(["a"])`:                                 "adds numbers",
		`sum([[1]], [])`:                             "adds numbers",
		`sum([1 << 511] * 2)`:                        "512 bits",
		`sum(range(1 << 40))`:                        "steps",
		`round("1")`:                                 "takes a number",
		`round(1.5, -1)`:                             "0 to 20 digits",
		`round(1.5, 1 << 40)`:                        "0 to 20 digits",
		`round(1e300)`:                               "512 bits",
		`round(float("nan"))`:                        "NaN",
		`zfill("7", 3)`:                              "want int",
		`zfill(7, 1 << 30)`:                          "the width is",
		`hmac_sha256(None, "a")`:                     "strings or bytes",
		`hmac_sha256("a", "b", "rot13")`:             "the encoding is",
		`json.decode("{")`:                           "not JSON",
		`json.decode('"' + "é"[:1] + '"')`:           "not JSON",
		`json.encode({1: 2})`:                        "cannot hold a key",
		`json.decode("[" + "{}," * 40000 + "0]", 0)`: "steps",
		"s = 'a' * 500000\nfor _ in range(20): hmac_sha256('k', s)":  "steps",
		"s = '0' + ' ' * 500000\nfor _ in range(20): json.decode(s)": "steps",
		"for _ in range(10000): hmac_sha256('k', 'a')":               "steps",
		"for _ in range(10000): round(0.1, 20)":                      "steps",
		shared + "json.encode(t)":                                    "steps",
		shared + "getattr(json, 'decode')(t)":                        "steps",
	} {
		if got := call(mustCompile(t, define(body)), "").Outcome; !got.Error || !strings.Contains(got.Detail, want) {
			t.Errorf("%s: want an error with %q, and got %+v", body, want, got)
		}
	}
}
