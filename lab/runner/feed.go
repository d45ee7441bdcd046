package runner

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/cli/backup"
	"github.com/halden-market/fletch/internal/shell/jsonl"
	"github.com/halden-market/fletch/internal/sim/history"
	"github.com/halden-market/fletch/lab/report"
)

// Feed asks for a change feed of all keys, from just before the play.
type Feed struct {
	// Consumer has the runner read it, report the lag, and check its changes against the history.
	Consumer bool
	// Postgres is the URL of a database. Program, which is fletch, follows the feed
	// into a table there and is killed at random. In the end that table must equal a backup.
	Postgres, Program string
}

const feedName = "lab"

// startFeed returns a function that stops the consumers.
func (c *runner) startFeed(ctx context.Context) (stop func(), err error) {
	if !c.Feed.Consumer && c.Feed.Postgres == "" {
		return func() {}, nil
	}
	admin, err := c.admin()
	if err != nil {
		return nil, err
	}
	if _, err := admin.PutFeed(ctx, client.Feed{Name: feedName}); err != nil {
		admin.Close()
		return nil, err
	}
	c.report.Feed = &report.Feed{}
	playing, cancel := context.WithCancel(ctx)
	var consumers sync.WaitGroup
	if c.Feed.Consumer {
		c.consumer = &consumer{origin: c.origin, feed: history.Feed{Began: time.Since(c.origin)}}
		consumers.Go(func() { c.fail(c.measureLag(playing, admin)) })
	}
	if c.Feed.Postgres != "" {
		consumers.Go(func() { c.fail(c.killFollowers(playing)) })
	}
	return func() {
		defer admin.Close()
		cancel()
		consumers.Wait()
		if c.Feed.Consumer {
			c.fail(c.rereadFeed(ctx, admin))
		}
	}, nil
}

// rereadFeed times one consumer that has all the play's changes before it.
func (c *runner) rereadFeed(ctx context.Context, admin *client.Client) error {
	began, changes := time.Now(), 0
	for page, err := range admin.FollowFeed(ctx, feedName, client.FeedRead{FeedStart: client.FeedStart{From: client.FromOldest}}) {
		if changes += len(page.Changes); err != nil {
			return err
		} else if changes >= c.report.Feed.Changes {
			break
		}
	}
	c.report.Feed.RereadPerS = int(float64(changes) / time.Since(began).Seconds())
	c.display.say("one consumer read them again at %d a second", c.report.Feed.RereadPerS)
	return nil
}

// follow runs a follower, which the context kills. A gap ends it too, since no fault of a workload may cause one.
func (c *runner) follow(ctx context.Context, flags ...string) error {
	follower := exec.CommandContext(ctx, c.Feed.Program, append([]string{"feed", "follow", feedName, "--to", c.Feed.Postgres, "--on-gap", "stop"}, flags...)...)
	follower.Env = append(os.Environ(), "FLETCH_URL="+strings.Join(slices.Concat(c.fleet.Directory()...), ","), "FLETCH_TOKEN="+c.Bundle.AdminToken)
	if output, err := follower.CombinedOutput(); err != nil {
		return fmt.Errorf("the follower failed: %w: %s", err, output)
	}
	return nil
}

func (c *runner) killFollowers(ctx context.Context) error {
	for ctx.Err() == nil {
		life, cancel := context.WithTimeout(ctx, 100*time.Millisecond+rand.N(4*time.Second))
		err := c.follow(life)
		killed := life.Err() != nil
		cancel()
		if !killed {
			return errors.Join(errors.New("the follower has ended by itself"), err)
		}
		c.report.Feed.Kills++
	}
	return nil
}

// checkTable is for when nothing is written any more.
func (c *runner) checkTable(ctx context.Context) error {
	if c.Feed.Postgres == "" {
		return nil
	}
	if err := c.follow(ctx, "--until-caught-up", "--timeout", "1m"); err != nil {
		return err
	}
	rows, err := readTable(ctx, c.Feed.Postgres)
	if err != nil {
		return err
	}
	c.report.Feed.Rows = len(rows)
	err = c.eachOfABackup(ctx, func(o *jsonl.Object) error {
		if want := row(uint64(o.Version), o.Value); len(o.Value) > 0 && rows[string(o.Key)] != want {
			return fmt.Errorf("the table has %s as %.200q, and a backup as %.200q", o.Key, rows[string(o.Key)], want)
		} else if len(o.Value) > 0 {
			delete(rows, string(o.Key))
		}
		return nil
	})
	if err == nil && len(rows) > 0 {
		return fmt.Errorf("the table has %d rows that a backup lacks", len(rows))
	} else if err == nil {
		c.display.say("the table's %d rows equal a backup, after %d kills of its follower", c.report.Feed.Rows, c.report.Feed.Kills)
	}
	return err
}

func row(version uint64, value []byte) string {
	var compact bytes.Buffer
	_ = json.Compact(&compact, value) // what is not JSON equals no object
	return fmt.Sprint(version, " ", compact.String())
}

func readTable(ctx context.Context, url string) (map[string]string, error) {
	conn, err := pgx.Connect(ctx, url)
	if err != nil {
		return nil, err
	}
	table := map[string]string{}
	var key, value string
	var version uint64
	rows, _ := conn.Query(ctx, "SELECT key, version, value::text FROM "+feedName) // the rows have any error
	_, err = pgx.ForEachRow(rows, []any{&key, &version, &value}, func() error {
		table[key] = row(version, []byte(value))
		return nil
	})
	return table, errors.Join(err, conn.Close(ctx))
}

func (c *runner) eachOfABackup(ctx context.Context, do func(*jsonl.Object) error) error {
	admin, err := c.admin()
	if err != nil {
		return err
	}
	defer admin.Close()
	dir, err := os.MkdirTemp(c.Backup.Dir, c.run+"-backup-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	dest, err := backup.Open(dir)
	if err != nil {
		return err
	}
	if _, err := backup.Take(ctx, admin, dest, backup.TakeOptions{}); err != nil {
		return err
	}
	source, err := backup.Verify(ctx, dir, nil)
	if err != nil {
		return err
	}
	return source.Each(ctx, do)
}
