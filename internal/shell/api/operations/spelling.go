package operations

import (
	"bytes"
	"net/url"
	"slices"
	"strconv"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/halden-market/fletch/internal/core/object"
)

// A retry may have been written anew by a JSON library, with other escapes, another order of names or other
// forms of its numbers. It is still the same request. Values are stored as they were written, so the
// canonical spelling below serves only to recognize one. Receipts and commands depend on it: it must never change.

// canonicalOperation returns the same operation in canonical JSON, or nil if it is in that already.
func canonicalOperation(op *object.Operation) *object.Operation {
	switch {
	case op.Writes == 0: // it leaves no receipt
	case op.Call != nil:
		if args := CanonicalJSON(op.Call.Args); !bytes.Equal(args, op.Call.Args) {
			same, call := *op, *op.Call
			call.Args, same.Call = args, &call
			return &same
		}
	case op.Txn != nil:
		puts, differs := slices.Clone(op.Txn.Put), false
		for i, put := range op.Txn.Put {
			puts[i].Value = CanonicalJSON(put.Value)
			differs = differs || !bytes.Equal(puts[i].Value, put.Value)
		}
		if differs {
			same, txn := *op, *op.Txn
			txn.Put, same.Txn = puts, &txn
			return &same
		}
	}
	return nil
}

// CanonicalJSON has no white space, the fewest escapes, sorted names and one form for each number.
// It differs from RFC 8785 in that numbers stay exact. What is not JSON is returned as it is.
func CanonicalJSON(text []byte) []byte {
	if hasOneSpelling(text) {
		return text
	}
	sorted, err := jsontext.AppendFormat(nil, text, jsontext.ReorderRawObjects(true))
	if err != nil {
		return text
	}
	out := make([]byte, 0, len(sorted))
	for i := 0; i < len(sorted); {
		end := i + 1
		switch c := sorted[i]; {
		case c == '"':
			for ; sorted[end] != '"'; end++ {
				if sorted[end] == '\\' {
					end++
				}
			}
			end++
			out = append(out, sorted[i:end]...)
		case c == '-' || '0' <= c && c <= '9':
			for end < len(sorted) && sorted[end] != ',' && sorted[end] != '}' && sorted[end] != ']' {
				end++
			}
			out = appendCanonicalNumber(out, sorted[i:end])
		default:
			out = append(out, c)
		}
		i = end
	}
	return out
}

// hasOneSpelling spares the commonest arguments, like {"seats":2}, the cost of being formatted. It errs toward false.
func hasOneSpelling(text []byte) bool {
	for i, c := range text {
		afterDigit := i > 0 && '0' <= text[i-1] && text[i-1] <= '9'
		if c <= ' ' || c == '\\' || c == ',' || c == '-' || afterDigit && (c == '.' || c == 'e' || c == 'E') {
			return false
		}
	}
	return len(text) <= plainDigits
}

// plainDigits is the length up to which a whole number is written out. Every 64-bit integer is.
const plainDigits = 20

// appendCanonicalNumber writes a number's exact value, as a whole number or as digits and an exponent: 2.0 is 2, and 0.50 is 5e-1.
func appendCanonicalNumber(out, number []byte) []byte {
	unsigned, negative := bytes.CutPrefix(number, []byte("-"))
	if len(unsigned) <= plainDigits && unsigned[0] != '0' && !bytes.ContainsAny(unsigned, ".eE") {
		return append(out, number...)
	}
	var exponent int64
	if at := bytes.IndexAny(unsigned, "eE"); at >= 0 {
		var err error
		if exponent, err = strconv.ParseInt(string(unsigned[at+1:]), 10, 32); err != nil {
			return append(out, number...) // no library writes such a number anew
		}
		unsigned = unsigned[:at]
	}
	whole, fraction, _ := bytes.Cut(unsigned, []byte("."))
	all := bytes.TrimLeft(slices.Concat(whole, fraction), "0")
	digits := bytes.TrimRight(all, "0")
	exponent += int64(len(all) - len(digits) - len(fraction))
	if len(digits) == 0 {
		return append(out, '0')
	}
	if negative {
		out = append(out, '-')
	}
	out = append(out, digits...)
	switch {
	case exponent == 0:
		return out
	case exponent > 0 && int64(len(digits))+exponent <= plainDigits:
		return append(out, bytes.Repeat([]byte("0"), int(exponent))...)
	}
	return strconv.AppendInt(append(out, 'e'), exponent, 10)
}

// CanonicalTarget is the same for paths and queries that differ only in their escapes, or in the order of their parameters.
func CanonicalTarget(target string) string {
	u, err := url.ParseRequestURI(target)
	if err != nil {
		return target
	}
	return (&url.URL{Path: u.Path, RawQuery: u.Query().Encode()}).RequestURI()
}
