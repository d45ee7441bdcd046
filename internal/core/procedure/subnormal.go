package procedure

import (
	"math"
	"math/big"
	"strconv"
	"strings"
)

const (
	smallestNormal = 0x1p-1022
	// Up to 19 digits, over 10 to the power of less than leastPlaces, are normal. Beyond mostPlaces they round to 0.
	leastPlaces, mostPlaces = 308, 344
	stepsPerSubnormal       = 48
)

// powersOfTen go from leastPlaces to mostPlaces.
var powersOfTen = func() (powers []*big.Int) {
	for places := int64(leastPlaces); places <= mostPlaces; places++ {
		powers = append(powers, new(big.Int).Exp(big.NewInt(10), big.NewInt(places), nil))
	}
	return powers
}()

// subnormals parses the smallest floats, for which strconv is so slow that a call could write more of them
// than any could read. Such a float is a whole number of times 2^-1074, so one division finds it.
type subnormals struct{ scaled, quotient, rest big.Int }

// parse takes a number of JSON. It declines one that is 2^-1021 or more, or has over 19 digits.
func (s *subnormals) parse(literal string) (f float64, ok bool) {
	digits, places, ok := splitSmall(literal)
	if !ok || places < leastPlaces {
		return 0, false
	}
	var units uint64
	if places <= mostPlaces {
		divisor := powersOfTen[places-leastPlaces]
		s.quotient.QuoRem(s.scaled.Lsh(s.scaled.SetUint64(digits), 1074), divisor, &s.rest)
		if s.quotient.BitLen() > 53 { // the least normal floats are such multiples too
			return 0, false
		}
		units = s.quotient.Uint64()
		if s.rest.Lsh(&s.rest, 1).Cmp(divisor) > 0 { // there is no tie, since the digits are no multiple of 5^places
			units++
		}
	}
	if f = math.Float64frombits(units); literal[0] == '-' {
		f = -f
	}
	return f, true
}

// splitSmall gives the size of a number with a negative exponent as digits / 10^places.
func splitSmall(literal string) (digits uint64, places int, ok bool) {
	minus := strings.LastIndexByte(literal, '-')
	if minus <= 0 {
		return 0, 0, false
	}
	exponent, err := strconv.ParseUint(literal[minus+1:], 10, 30)
	whole, fraction, _ := strings.Cut(strings.TrimPrefix(literal[:minus-1], "-"), ".")
	if err != nil || len(whole)+len(fraction) > 19 {
		return 0, 0, false
	}
	digits, err = strconv.ParseUint(whole+fraction, 10, 64)
	return digits, int(exponent) + len(fraction), err == nil
}
