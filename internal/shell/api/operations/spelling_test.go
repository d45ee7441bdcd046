package operations

import (
	"strings"
	"testing"

	"github.com/halden-market/fletch/internal/core/object"
)

func BenchmarkCanonicalOperation(b *testing.B) {
	for name, args := range map[string]string{
		"checkout": `{"seats":2}`, "order": `{"seats":2,"promo":"EARLY","buyer":{"name":"Zo\u00eb","age":31}}`,
		"largest": "[" + strings.Repeat(`{"row":12,"free":true},`, object.MaxValueBytes/23) + "0]",
	} {
		op := &object.Operation{Keys: []object.Key{"cart/7"}, Writes: 1, Call: &object.Call{Args: []byte(args)}}
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if canonical := canonicalOperation(op); canonical != nil {
					canonical.Fingerprint()
				}
			}
		})
	}
}
