package importer

import (
	"context"
	"errors"
	"net/http"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/halden-market/fletch/client"
)

// survey is the first pass over a file.
type survey struct {
	cluster *client.Client
	bad     int
	sums    []uint64      // one for each good row
	digest  xxhash.Digest // of the good rows
	// refusals has, for each region that a key has named, why the cluster takes no such key, or nil.
	refusals map[string]error
}

func (row Row) sum() uint64 { return xxhash.Sum64String(row.Key)*31 + xxhash.Sum64(row.Value) }

// has reports whether a row is the good one with some number, from 1.
func (s *survey) has(number int, row Row) bool {
	return number <= len(s.sums) && s.sums[number-1] == row.sum()
}

func region(key string) string {
	_, name, _ := strings.Cut(key, "@")
	return name
}

func (s *survey) add(ctx context.Context, row Row, report func(Row)) error {
	if row.Skipped {
		report(row)
		return ctx.Err()
	}
	if s.refusals == nil {
		s.refusals = map[string]error{"": nil}
		s.digest.Reset()
	}
	if _, known := s.refusals[region(row.Key)]; !known && row.Problem == nil {
		_, err := s.cluster.Get(ctx, row.Key)
		if e, failed := errors.AsType[*client.Error](err); failed && e.Status != http.StatusBadRequest {
			return err
		}
		s.refusals[region(row.Key)] = err
	}
	if row.Problem == nil {
		row.Problem = s.refusals[region(row.Key)]
	}
	if row.Problem != nil {
		s.bad++
		report(row)
		return ctx.Err()
	}
	s.sums = append(s.sums, row.sum())
	_, _ = s.digest.WriteString(row.Key) // it never fails
	_, _ = s.digest.Write(row.Value)
	return ctx.Err()
}
