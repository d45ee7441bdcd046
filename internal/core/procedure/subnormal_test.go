package procedure

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"testing"
)

func TestSubnormalsAreParsedAsStrconvDoes(t *testing.T) {
	literals := []string{"0e-400", "-0.0E-310", "2.4703282292062327e-324", "2.4703282292062328e-324", "2.2250738585072012e-308", "4.4501477170144026e-308", "9999999999999999999e-343"}
	random := rand.New(rand.NewPCG(1, 2))
	for range 10000 {
		literals = append(literals, fmt.Sprintf("%d.%de-%d", random.IntN(200)-100, random.Int64N(1e16)>>random.IntN(54), 300+random.IntN(40)))
	}
	var s subnormals
	for _, literal := range literals {
		want, _ := strconv.ParseFloat(literal, 64)
		if got, ok := s.parse(literal); ok && math.Float64bits(got) != math.Float64bits(want) || !ok && math.Abs(want) <= smallestNormal {
			t.Errorf("%s is %v (%v), not %v", literal, got, ok, want)
		}
	}
}
