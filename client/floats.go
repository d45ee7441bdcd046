package client

import (
	"bytes"
	"fmt"
	"iter"
	"math"
	"reflect"
	"strconv"
)

// Below 1e21, encoding/json writes a float's shortest digits and pads them with zeros. Every reader takes
// that for an exact integer, though 1<<60 has become 1152921504606847000.

// paddedFloat is what such a number stands for, and how often a value has it.
type paddedFloat struct {
	exact string
	count int
}

// unpad gives the padded floats in a value's JSON their own digits. It fails if it cannot tell one from another number.
func unpad(body []byte, in any) ([]byte, error) {
	var floats map[string]paddedFloat
	var mended []byte
	copied := 0
	for start, end := range roundIntegers(body) {
		if floats == nil {
			floats = paddedFloats(in)
		}
		text := string(body[start:end])
		float, padded := floats[text]
		if !padded {
			continue
		}
		if float.count == 0 {
			return nil, fmt.Errorf("the float %s would be written like another number here, %s; convert it to an integer", float.exact, text)
		}
		floats[text] = paddedFloat{float.exact, float.count - 1}
		mended = append(append(mended, body[copied:start]...), float.exact...)
		copied = end
	}
	if mended == nil {
		return body, nil
	}
	return append(mended, body[copied:]...), nil
}

// paddedFloats lists, by their JSON, the floats of a value that are written as other integers.
func paddedFloats(in any) map[string]paddedFloat {
	floats := map[string]paddedFloat{}
	visitLeaves(reflect.ValueOf(in), nil, func(leaf reflect.Value) {
		if !leaf.CanFloat() || math.Abs(leaf.Float()) < 1<<24 {
			return
		}
		text := strconv.FormatFloat(leaf.Float(), 'f', -1, leaf.Type().Bits())
		exact := strconv.FormatFloat(leaf.Float(), 'f', 0, 64)
		if earlier, seen := floats[text]; text != exact && (!seen || earlier.exact == exact) {
			floats[text] = paddedFloat{exact, earlier.count + 1}
		}
	})
	return floats
}

// roundIntegers finds the numbers in compact JSON that may be padded: integers of eight digits or more that end with 0.
func roundIntegers(body []byte) iter.Seq2[int, int] {
	return func(yield func(start, end int) bool) {
		for i := 0; i < len(body); i++ {
			if body[i] == '"' {
				i = closingQuote(body, i)
				continue
			}
			start := i
			for i < len(body) && inNumber(body[i]) {
				i++
			}
			if i-start >= 8 && body[i-1] == '0' && !bytes.ContainsAny(body[start:i], ".eE") && !yield(start, i) {
				return
			}
		}
	}
}

func inNumber(c byte) bool {
	return '0' <= c && c <= '9' || c == '-' || c == '+' || c == '.' || c == 'e' || c == 'E'
}

func closingQuote(body []byte, opening int) int {
	i := opening + 1
	for ; body[i] != '"'; i++ {
		if body[i] == '\\' {
			i++
		}
	}
	return i
}
