package agent

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/dev"
	"github.com/halden-market/fletch/lab/report"
)

func TestOnlyHoldersOfTheSecretAreHeard(t *testing.T) {
	ours, _ := NewSecret("the secret of this run")
	theirs, _ := NewSecret("the secret of another run")
	l, err := ours.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	s, served := New(Config{Dir: t.TempDir()}), make(chan error)
	go func() { served <- s.Serve(t.Context(), l, time.Minute) }()

	trusting := &Secret{theirs.config.Clone()}
	trusting.config.VerifyConnection = nil
	for _, stranger := range []*Secret{theirs, trusting} {
		if _, err := Call[report.Machine](t.Context(), Dial(l.Addr().String(), stranger), "Control.Describe", None{}); err == nil {
			t.Error("a stranger was answered")
		}
	}
	if _, err := Call[None](t.Context(), Dial(l.Addr().String(), ours), "Control.Finish", false); err != nil {
		t.Fatal(err)
	}
	if err := <-served; err != nil {
		t.Error(err)
	}
}

func TestNoMessageCanNameAPathOrAFlag(t *testing.T) {
	dir := t.TempDir()
	s := New(Config{Dir: dir + "/runs", Binary: "/nowhere"})
	defer s.Close(false)
	for _, roster := range []Roster{
		{Run: "../elsewhere"},
		{Run: "run", Proxies: []dev.Spec{{Name: "../../a", Region: "osaka", Host: "h"}}},
		{Run: "run", Proxies: []dev.Spec{{Name: "a", Region: "--config=x", Host: "h"}}},
	} {
		if _, err := Call[[]Death](t.Context(), s.Link(), "Host.Staff", roster); err == nil || !strings.Contains(err.Error(), "bad ") {
			t.Errorf("%+v gave %v", roster, err)
		}
	}
	if made, _ := os.ReadDir(dir); len(made) != 1 {
		t.Errorf("the agent made %v", made)
	}
}

func TestCountersAddUpAcrossRestarts(t *testing.T) {
	var m meter
	m.count(1, "# HELP fletch_moves_total 9\nfletch_moves_total 10\nfletch_moves_total_not 5\n")
	m.count(1, "fletch_moves_total 25\n")
	m.count(2, "fletch_moves_total{lane=\"a\"} 3\nfletch_moves_total{lane=\"b\"} 1e+02\n")
	if m.cost.Moves != 128 {
		t.Errorf("counted %v moves", m.cost.Moves)
	}
}
