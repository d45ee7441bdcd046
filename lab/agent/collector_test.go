package agent

import (
	"log/slog"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/traffic"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/shell/tracing"
)

func TestTheCollectorKeepsTheStagesOfAnsweredCheckouts(t *testing.T) {
	var c collector
	flags, err := c.start(t.Context(), 1)
	if err != nil {
		t.Fatal(err)
	}
	tracer, err := tracing.New(tracing.Config{Endpoint: flags[1], Limit: 1}, "osaka-1", "osaka", prometheus.NewRegistry(), slog.Default())
	if err != nil {
		t.Fatal(err)
	}
	steps := &wire.Trace{Steps: []wire.Step{{Stage: wire.Committing, Proxy: 1}, {Stage: wire.Answered, Proxy: 1, At: time.Second}}}
	now := time.Now()
	for _, r := range []tracing.Request{{Operation: "shop.checkout"}, {Operation: "get"}, {Operation: "shop.checkout", Outcome: traffic.Refused}} {
		r.Origin, r.Trace, r.Began, r.Answered = 1, steps, now, now.Add(time.Second)
		tracer.Record(&r, &atlas.Atlas{})
	}
	tracer.Close(t.Context())

	traces := c.take("unknown") // what an empty atlas calls any proxy
	if len(traces) != 2 || len(traces[0].Stages) != 2 || traces[1].Stages != nil || traces[1].Wait != time.Second {
		t.Fatalf("it has %+v", traces)
	}
	if commit := traces[0].Stages[1]; commit.Name != "commit" || commit.Length != time.Second {
		t.Errorf("the checkout's last stage is %+v", commit)
	}
}
