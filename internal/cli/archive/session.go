package archive

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/halden-market/fletch/internal/cli/postgres"
)

const (
	// maxBatch bounds the statements of one transaction.
	maxBatch = 256
	// longestBatch is when a silent connection is given up.
	longestBatch = time.Minute

	// A value leaves the cluster once its row's commit is confirmed, so that must wait for the disk, and for any synchronous standby.
	commitSynchronously = `
SELECT set_config('synchronous_commit', 'on', true) WHERE current_setting('synchronous_commit') NOT IN ('on', 'remote_apply')`
)

// session runs the statements of many tasks on one connection. All that are waiting share a round trip and a commit.
// It repeats them through an outage, so each must be harmless if it runs twice.
type session struct {
	config   *pgx.ConnConfig
	name     string
	patience time.Duration

	waiting chan *statement
	ended   chan struct{}
	conn    *pgx.Conn // nil after a failure
}

type statement struct {
	ctx       context.Context
	key, text string
	args      []any
	scan      func(pgx.Rows) error
	done      chan error
}

func connect(ctx context.Context, url, name string, patience time.Duration) (*session, error) {
	config, err := postgres.Config(url)
	if err = cmp.Or(postgres.CheckName(name), err); err != nil {
		return nil, err
	}
	s := &session{config: config, name: name, patience: patience, waiting: make(chan *statement, maxBatch), ended: make(chan struct{})}
	s.conn, err = pgx.ConnectConfig(ctx, config)
	return s, err
}

func (s *session) sql(text string) string { return postgres.Named(s.name, text) }

// do returns once a statement has committed. Scan may be called several times, and only the last counts.
func (s *session) do(ctx context.Context, key, text string, args []any, scan func(pgx.Rows) error) error {
	st := &statement{ctx, key, s.sql(text), args, scan, make(chan error, 1)}
	s.waiting <- st
	return <-st.done
}

func (s *session) serve() {
	defer close(s.ended)
	defer s.hangUp()
	for first := range s.waiting {
		batch := []*statement{first}
		for range min(len(s.waiting), maxBatch-1) {
			batch = append(batch, <-s.waiting)
		}
		slices.SortStableFunc(batch, func(a, b *statement) int { return cmp.Compare(a.key, b.key) }) // so that two commands do not deadlock
		err := s.commit(first.ctx, batch)
		for _, st := range batch {
			st.done <- err
		}
	}
}

// commit goes by the context of any of its statements, since those of one job end together.
func (s *session) commit(ctx context.Context, batch []*statement) error {
	for began := time.Now(); ctx.Err() == nil; {
		err := s.attempt(ctx, batch)
		if err == nil {
			return nil
		}
		if s.hangUp(); !postgres.Passes(err) || time.Since(began) >= s.patience {
			return fmt.Errorf("PostgreSQL: %w", err)
		}
		select {
		case <-ctx.Done():
		case <-time.After(time.Second / 2):
		}
	}
	return context.Cause(ctx)
}

// attempt sends a pipeline, which is one transaction.
func (s *session) attempt(ctx context.Context, statements []*statement) (err error) {
	ctx, cancel := context.WithTimeout(ctx, longestBatch)
	defer cancel()
	if s.conn == nil {
		if s.conn, err = pgx.ConnectConfig(ctx, s.config); err != nil {
			return err
		}
	}
	var batch pgx.Batch
	batch.Queue(commitSynchronously)
	for _, st := range statements {
		batch.Queue(st.text, st.args...).Query(st.scan)
	}
	return s.conn.SendBatch(ctx, &batch).Close()
}

func (s *session) hangUp() {
	if s.conn != nil {
		ctx, cancel := context.WithTimeout(context.Background(), time.Second)
		defer cancel()
		_ = s.conn.Close(ctx) // nothing is left to commit
	}
	s.conn = nil
}

// close must follow the last statement.
func (s *session) close() {
	close(s.waiting)
	<-s.ended
}
