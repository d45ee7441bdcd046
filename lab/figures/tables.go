package figures

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/halden-market/fletch/lab/report"
)

// endlessMs is where a plot shows a wait that had no end.
var endlessMs = float64(report.Timeout.Milliseconds())

// table is Markdown, or nothing without rows.
func table(header []string, rows [][]string) string {
	if len(rows) == 0 {
		return ""
	}
	var out strings.Builder
	for _, row := range slices.Concat([][]string{header, slices.Repeat([]string{"---"}, len(header))}, rows) {
		out.WriteString("| " + strings.Join(row, " | ") + " |" + strings.Repeat(" |", len(header)-len(row)) + "\n")
	}
	return out.String()
}

// number keeps about three digits.
func number(f report.Figure) string {
	switch {
	case f.IsEndless():
		return "endless"
	case f == 0 || f >= 100:
		return whole(int(f + 0.5))
	case f >= 10:
		return fmt.Sprintf("%.1f", float64(f))
	}
	return fmt.Sprintf("%.2f", float64(f))
}

func whole(n int) string {
	if n < 1000 {
		return strconv.Itoa(n)
	}
	return fmt.Sprintf("%s,%03d", whole(n/1000), n%1000)
}

func commit(recorded string) string {
	hash, _, changed := strings.Cut(recorded, "+")
	hash = hash[:min(len(hash), 7)]
	if changed {
		return hash + " with changes"
	}
	return hash
}
