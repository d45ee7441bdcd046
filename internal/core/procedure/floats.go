package procedure

import (
	"math"
	"math/big"
	"strconv"
	"strings"
)

const (
	smallestNormal = 0x1p-1022
	// quickFloatBytes is the length up to which strconv is quick, unless a number is at either end of the range.
	quickFloatBytes = 25

	// A number has the order n if it is below 10^n, but not below a tenth of that.
	// From leastOrder to subnormalOrder it may be subnormal, and at mostOrder it may overflow. Beyond those it is 0 or infinite.
	leastOrder, subnormalOrder, mostOrder = -323, -307, 309
)

// powersOfTen has all that a number of JSON within the floats' range can need.
var powersOfTen = func() []*big.Int {
	powers, ten := []*big.Int{big.NewInt(1)}, big.NewInt(10)
	for n := range maxNumberBytes - leastOrder {
		powers = append(powers, new(big.Int).Mul(powers[n], ten))
	}
	return powers
}()

// slowFloats parses the longest, smallest and largest numbers, for which strconv is so slow that a value could have
// more of them than any call could read. It takes one division.
type slowFloats struct {
	digits, numerator, denominator, quotient, rest big.Int
	rounded                                        big.Float
}

// slowFloatSteps is the price of slowFloats.parse. It lets a call read a whole value of any such numbers.
func slowFloatSteps(literal string, f float64) int {
	return 48 + max(len(literal)-quickFloatBytes-1, 0)*(128+magnitude(f))/192
}

// parse takes a number of JSON, of up to maxNumberBytes. It declines those for which strconv is quick.
func (s *slowFloats) parse(literal string) (f float64, ok bool) {
	short := len(literal) <= quickFloatBytes
	if short && !strings.ContainsAny(literal, "eE") {
		return 0, false
	}
	digits, exponent := splitNumber(strings.TrimPrefix(literal, "-"))
	switch order := len(digits) + exponent; {
	case short && (digits == "" || subnormalOrder < order && order < mostOrder):
		return 0, false
	case digits == "" || order < leastOrder:
	case order > mostOrder:
		f = math.Inf(1)
	default:
		f = s.nearest(digits, exponent)
	}
	if literal[0] == '-' {
		f = -f
	}
	return f, true
}

// nearest rounds digits × 10^exponent to a float.
func (s *slowFloats) nearest(digits string, exponent int) float64 {
	if len(digits) < 20 {
		few, _ := strconv.ParseUint(digits, 10, 64) // which is several times faster
		s.digits.SetUint64(few)
	} else {
		s.digits.SetString(digits, 10)
	}
	s.numerator.Mul(&s.digits, powersOfTen[max(exponent, 0)])
	denominator := powersOfTen[max(-exponent, 0)]
	shift := 62 + denominator.BitLen() - s.numerator.BitLen() // leaves a quotient of 62 or 63 bits
	s.numerator.Lsh(&s.numerator, uint(max(shift, 0)))
	s.denominator.Lsh(denominator, uint(max(-shift, 0)))
	s.quotient.QuoRem(&s.numerator, &s.denominator, &s.rest)
	bits := s.quotient.Uint64() | uint64(s.rest.Sign()) // the last bit tells a tie from just above one
	f, _ := s.rounded.SetMantExp(s.rounded.SetUint64(bits), -shift).Float64()
	return f
}

// splitNumber gives a number without a sign as digits × 10^exponent. The digits have no leading zeros.
func splitNumber(literal string) (digits string, exponent int) {
	if e := strings.IndexAny(literal, "eE"); e >= 0 {
		written, _ := strconv.ParseInt(literal[e+1:], 10, 30) // one that is out of range gives the nearest that is not
		literal, exponent = literal[:e], int(written)
	}
	whole, fraction, _ := strings.Cut(literal, ".")
	return strings.TrimLeft(whole+fraction, "0"), exponent - len(fraction)
}
