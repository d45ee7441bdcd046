package jsonl

import (
	"fmt"

	"github.com/halden-market/fletch/internal/core/procedure"
)

// CheckDepth refuses valid, compact JSON that is too deep for a procedure to read. Procedures write
// no such JSON, and every other way into a cluster passes here.
//
// Parsers have limits of their own, and answers and backups wrap a value in further levels. Those limits are
// far above this one, so whatever is stored can be read again by our clients, and restored.
func CheckDepth(value []byte) error {
	for i, depth := 0, 0; i < len(value); i++ {
		switch c := value[i]; {
		case c == ']' || c == '}':
			depth--
		case depth > procedure.MaxDepth:
			return fmt.Errorf("a value may be nested %d deep", procedure.MaxDepth)
		case c == '[' || c == '{':
			depth++
		case c == '"':
			i = endOfString(value, i)
		}
	}
	return nil
}

// endOfString finds the quote that closes the one at some position.
func endOfString(value []byte, at int) int {
	for at++; value[at] != '"'; at++ {
		if value[at] == '\\' {
			at++
		}
	}
	return at
}
