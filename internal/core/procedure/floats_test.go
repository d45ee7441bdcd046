package procedure

import (
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"
)

func TestSlowFloatsAreParsedAsStrconvDoes(t *testing.T) {
	zeros := strings.Repeat("0", maxNumberBytes-10)
	literals := []string{
		"0e-400", "-0.0E-310", "2.4703282292062327e-324", "2.4703282292062328e-324", "2.2250738585072012e-308", "4.4501477170144026e-308", "9999999999999999999e-343",
		"1e400", "-9E+308", "1.7976931348623158e308", "1.7976931348623159e308", "1e99999999999999999999", "1e-99999999999999999999",
		"-0." + zeros, "0." + zeros + "1e1100", "9." + zeros + "1e-324", "1e" + zeros + "5",
	}
	random := rand.New(rand.NewPCG(1, 2))
	for range 10000 {
		literals = append(literals, fmt.Sprintf("%d.%de-%d", random.IntN(200)-100, random.Int64N(1e16)>>random.IntN(54), 300+random.IntN(40)))
		literals = append(literals, fmt.Sprintf("%d.%de%d", random.Int64()>>random.IntN(63), random.Int64(), random.IntN(700)-360))
	}
	for range 3000 { // ties between two floats, and the numbers on either side of those
		f := math.Float64frombits(random.Uint64N(math.Float64bits(math.MaxFloat64)) >> (12 * random.IntN(2)))
		tie := new(big.Float).SetPrec(64).Add(big.NewFloat(f), big.NewFloat(math.Nextafter(f, math.Inf(1))))
		digits, exponent, _ := strings.Cut(tie.SetMantExp(tie, -1).Text('e', 780), "e")
		literals = append(literals, digits+"e"+exponent, digits+"1e"+exponent, digits[:40]+"e"+exponent)
	}
	var s slowFloats
	for _, literal := range literals {
		want, _ := strconv.ParseFloat(literal, 64)
		slow := len(literal) > quickFloatBytes || math.IsInf(want, 0) || want != 0 && math.Abs(want) <= smallestNormal
		if got, ok := s.parse(literal); ok && math.Float64bits(got) != math.Float64bits(want) || !ok && slow {
			t.Errorf("%s is %v (%v), not %v", literal, got, ok, want)
		}
	}
}

// BenchmarkSlowFloats shows whether slowFloatSteps pays for the time.
func BenchmarkSlowFloats(b *testing.B) {
	for _, literal := range slowNumbers {
		b.Run(fmt.Sprintf("%.12s", literal), func(b *testing.B) {
			var s slowFloats
			var f float64
			for b.Loop() {
				f, _ = s.parse(literal)
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*slowFloatSteps(literal, f)), "ns/step")
		})
	}
}
