package env

import (
	"os"
	"strconv"
	"strings"
)

var off = os.Getenv("OFF")

// On is temporary.
func On(c string) bool { return !strings.Contains(off, c) }

// F is temporary.
func F(name string, d float64) float64 {
	if v, err := strconv.ParseFloat(os.Getenv(name), 64); err == nil {
		return v
	}
	return d
}
