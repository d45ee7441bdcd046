package summary

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"

	"github.com/halden-market/fletch/lab/report"
)

// ErrNoSummary is Read's error for a file that does not begin with a summary's header.
var ErrNoSummary = errors.New("it is no summary")

var labels = []string{"run", "system", "verdict"}

func header() []string {
	cells := slices.Clone(labels)
	for _, column := range columns {
		cells = append(cells, string(column))
	}
	return cells
}

// Write prints a header and the rows. Figures from 100 on are whole, and an endless wait is +Inf.
func Write(out io.Writer, rows []Row) error {
	lines := [][]string{header()}
	for _, row := range rows {
		cells := []string{row.Name, row.System, string(row.Verdict)}
		for _, column := range columns {
			cells = append(cells, row.cell(column))
		}
		lines = append(lines, cells)
	}
	return csv.NewWriter(out).WriteAll(lines)
}

func (row *Row) cell(column Column) string {
	figure, measured := row.Figures[column]
	switch {
	case !measured:
		return ""
	case figure >= 100:
		return strconv.FormatFloat(float64(figure), 'f', 0, 64)
	}
	return strconv.FormatFloat(math.Round(float64(figure)*10)/10, 'f', -1, 64)
}

// Read takes what Write has printed.
func Read(in io.Reader) ([]Row, error) {
	reader := csv.NewReader(in)
	if first, _ := reader.Read(); !slices.Equal(first, header()) {
		return nil, ErrNoSummary
	}
	lines, err := reader.ReadAll()
	if err != nil {
		return nil, err
	}
	rows := make([]Row, len(lines))
	for i, cells := range lines {
		if rows[i], err = parse(cells); err != nil {
			return nil, fmt.Errorf("%s of %s: %w", cells[0], cells[1], err)
		}
	}
	return rows, nil
}

func parse(cells []string) (Row, error) {
	row := Row{cells[0], cells[1], Verdict(cells[2]), map[Column]report.Figure{}}
	if !slices.Contains([]Verdict{OK, Failed, Unchecked}, row.Verdict) {
		return row, fmt.Errorf("%q is no verdict", row.Verdict)
	}
	for i, cell := range cells[len(labels):] {
		if cell == "" {
			continue
		}
		figure, err := strconv.ParseFloat(cell, 64)
		if err != nil {
			return row, fmt.Errorf("%s: %w", columns[i], err)
		}
		row.Figures[columns[i]] = report.Figure(figure)
	}
	return row, nil
}
