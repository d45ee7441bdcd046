package server

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/shell/pki"
)

func TestOnlyAFreshRequestInAPrivateFolderGetsAToken(t *testing.T) {
	for _, c := range []struct {
		name    string
		age     time.Duration
		mode    os.FileMode
		problem string
	}{
		{"admin-2", 0, 0o755, ""},
		{"admin-2", time.Hour, 0o700, "too old"},
		{"admin-2", -time.Hour, 0o700, "too old"},
		{"admin-2", 0, 0o777 | os.ModeSticky, "others than its owner"},
		{"admin-2", 0, 0o770, "others than its owner"},
		{"a/b", 0, 0o700, "a token's name"},
	} {
		granted := 0
		desk := tokenDesk{dir: t.TempDir(), log: slog.New(slog.DiscardHandler), command: func(atlas.Command, time.Duration) node.CommandResult {
			granted++
			return node.CommandResult{}
		}}
		var answer tokenAnswer
		request := tokenRequest{Name: c.name, Hash: pki.Hash("secret"), Made: time.Now().Add(-c.age)}
		for _, err := range []error{os.Chmod(desk.dir, c.mode), leaveFile(filepath.Join(desk.dir, tokenRequestFile), request), desk.serve()} {
			if err != nil {
				t.Fatal(err)
			}
		}
		_ = desk.serve() // which must find nothing
		_, err := takeFile(filepath.Join(desk.dir, tokenAnswerFile), &answer)
		if refused := c.problem != ""; err != nil || !strings.Contains(answer.Problem, c.problem) || refused != (granted == 0) || granted > 1 {
			t.Errorf("%+v: %d tokens, the problem %q, %v", c, granted, answer.Problem, err)
		}
	}
}

func TestARequestThatNoProxyTakesIsWithdrawn(t *testing.T) {
	dir := t.TempDir()
	for _, name := range []string{pki.KeyFile, tokenAnswerFile} { // that answer is for an earlier request
		if err := leaveFile(filepath.Join(dir, name), tokenAnswer{Hash: pki.Hash("earlier")}); err != nil {
			t.Fatal(err)
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	_, err := RequestAdminToken(ctx, dir, "admin-2")
	if _, left := os.Stat(filepath.Join(dir, tokenRequestFile)); err == nil || !strings.Contains(err.Error(), "no proxy is running") || left == nil {
		t.Errorf("the request ends with %v, and its file with %v", err, left)
	}
}

// The first request was left for an earlier run, and has come back with a copy of the disk.
func TestARequestInTheFolderConfirmsOnlyTheRunThatItsSenderHeardFrom(t *testing.T) {
	confirmed := 0
	desk := tokenDesk{dir: t.TempDir(), thisRun: "second", log: slog.New(slog.DiscardHandler), stats: noStats, confirmDisk: func([]string, node.Runs, time.Duration) error {
		confirmed++
		return nil
	}}
	for _, run := range []string{"", "first"} {
		request := tokenRequest{Name: "a", Made: time.Now(), ConfirmDisk: true, Run: run}
		err := errors.Join(os.Chmod(desk.dir, 0o700), leaveFile(filepath.Join(desk.dir, tokenRequestFile), request), desk.serve())
		if err != nil || confirmed != 0 {
			t.Fatalf("a request for the run %q has confirmed %d disks: %v", run, confirmed, err)
		}
	}
	if err := leaveFile(filepath.Join(desk.dir, pki.KeyFile), ""); err != nil {
		t.Fatal(err)
	}
	ctx, stop := context.WithCancel(t.Context())
	var serving sync.WaitGroup
	serving.Go(func() { desk.run(ctx) })
	err := RequestDiskConfirmation(ctx, desk.dir, "a")
	stop()
	serving.Wait()
	if err != nil || confirmed != 1 {
		t.Errorf("a sender that is there has confirmed %d disks: %v", confirmed, err)
	}
}

func TestARecoveryInTheFolderCountsFromTheProxysFirstAnswer(t *testing.T) {
	t.Parallel()
	var got time.Duration
	desk := tokenDesk{
		dir: t.TempDir(), thisRun: "first", log: slog.New(slog.DiscardHandler),
		stats: func() node.Stats { return node.Stats{Now: time.Hour} },
		recoverAtlas: func(_ []string, _ []byte, asked, _ time.Duration) node.CommandResult {
			got = asked
			return node.CommandResult{}
		},
	}
	if err := errors.Join(os.Chmod(desk.dir, 0o700), leaveFile(filepath.Join(desk.dir, pki.KeyFile), "")); err != nil {
		t.Fatal(err)
	}
	ctx, stop := context.WithCancel(t.Context())
	var serving sync.WaitGroup
	serving.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
			_ = desk.serve()
		}
	})
	err := RequestAtlasRecovery(ctx, desk.dir, nil)
	stop()
	serving.Wait()
	if err != nil || got != time.Hour {
		t.Errorf("it counts from %v: %v", got, err)
	}
}

func noStats() node.Stats { return node.Stats{} }
