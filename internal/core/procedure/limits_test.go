package procedure

import (
	"strconv"
	"strings"
	"testing"

	"github.com/halden-market/fletch/internal/core/object"
)

// maxBrackets follows from the depth of 1,000 at which the interpreter's parser stops.
const maxBrackets = 75

func TestBracketsNestAsDeepAsTheReferenceSays(t *testing.T) {
	for open, closing := range map[string]string{"[": "]", "(": ")", "{1:": "}"} {
		nested := func(depth int) string {
			return define("return " + strings.Repeat(open, depth) + "1" + strings.Repeat(closing, depth))
		}
		mustCompile(t, nested(maxBrackets))
		if _, err := Compile("m", nested(maxBrackets+1)); err == nil || !strings.Contains(err.Error(), "excessive nesting") {
			t.Errorf("one more %s gives %v", open, err)
		}
	}
}

var slowNumbers = []string{
	"1e400", "9e308", "1e308", "5e-324", "1e-400", "1.2345678901234567890123456e300", "1.23456789012345678901e-320",
	"1." + strings.Repeat("7", 100) + "e300", "2." + strings.Repeat("7", maxNumberBytes-7) + "e-320",
}

func TestACallReadsAValueOfManyHugeNumbers(t *testing.T) {
	module := mustCompile(t, define("return len(objects[0].value)"))
	for _, number := range slowNumbers {
		count := (object.MaxValueBytes - 1) / (len(number) + 1)
		stored := "[" + strings.Repeat(number+",", count-1) + number + "]"
		if got := show(call(module, "", stored)); got != strconv.Itoa(count) {
			t.Errorf("%.40s: %s", number, got)
		}
	}
}
