package dev

import (
	"context"
	"os/exec"
	"testing"
	"time"
)

func TestAStutterStopsAndWakesButLeavesAPauseAlone(t *testing.T) {
	cmd := exec.CommandContext(t.Context(), "sleep", "600")
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = cmd.Wait() })
	p := &Process{life: &life{cmd: cmd, ended: make(chan struct{})}}
	await := func(hasRunningThread bool) {
		t.Helper()
		for deadline := time.Now().Add(10 * time.Second); p.hasRunningThread() != hasRunningThread; time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("hasRunningThread never became %v", hasRunningThread)
			}
		}
	}
	ctx, stop := context.WithCancel(t.Context())
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		p.Stutter(ctx, 20*time.Millisecond, 40*time.Millisecond)
	}()
	for range 2 {
		await(false)
		await(true)
	}
	p.Pause()
	stop()
	<-ended
	await(false)
	p.Resume()
	await(true)
}
