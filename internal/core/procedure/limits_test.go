package procedure

import (
	"strings"
	"testing"

	"github.com/halden-market/fletch/internal/knownbug"
)

func TestBracketsNestAsDeepAsOtherExpressions(t *testing.T) {
	if knownbug.Fails(t, 1625, "excessive nesting") {
		return
	}
	mustCompile(t, define("return "+strings.Repeat("[", maxNesting)+strings.Repeat("]", maxNesting)))
}

func TestACallReadsAValueOfManyHugeNumbers(t *testing.T) {
	if knownbug.Fails(t, 1627, "steps is used up") {
		return
	}
	stored := "[" + strings.Repeat("1.2345678901234567890123456e300,", 7999) + "0]"
	if got := show(call(mustCompile(t, define("return len(objects[0].value)")), "", stored)); got != "8000" {
		t.Error(got)
	}
}
