package node

import (
	"log/slog"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/env"
	"github.com/halden-market/fletch/internal/core/object"
)

func TestAFloodOfErrorsMakesFewLinesThatCountThemAll(t *testing.T) {
	var log strings.Builder
	e := &env.Env{Now: uptime, View: &atlas.View{Atlas: &atlas.Atlas{}}, Log: slog.New(slog.NewTextHandler(&log, nil))}
	c := callTallies{env: e, byName: map[procedureName]*callTally{}}
	call := &object.Call{Module: "shop", Function: "hold"}
	for range 15_000 {
		c.count(call, object.Rejected, "typo")
		c.count(call, object.Rejected, "")
		e.Now += time.Millisecond
	}
	for range 60 {
		c.review()
		e.Now += time.Second
	}
	if lines := regexp.MustCompile(`errors=\d+`).FindAllString(log.String(), -1); !slices.Equal(lines, []string{"errors=1", "errors=10000", "errors=4999"}) {
		t.Errorf("the log has\n%s", log.String())
	}
}

func TestTheLogHasAnErrorsLineAndNoValue(t *testing.T) {
	for fault, want := range map[string]string{
		`shop.star:12:3: key "12 Rose Lane" not in dict`: "at=shop.star:12:3\n",
		`the result has the key "12 Rose Lane": twice`:   `at=""`,
	} {
		var log strings.Builder
		e := &env.Env{Now: uptime, View: &atlas.View{Atlas: &atlas.Atlas{}}, Log: slog.New(slog.NewTextHandler(&log, nil))}
		c := callTallies{env: e, byName: map[procedureName]*callTally{}}
		c.count(&object.Call{Module: "shop", Function: "hold"}, object.Rejected, fault)
		if !strings.Contains(log.String(), want) || strings.Contains(log.String(), "Rose") {
			t.Errorf("the log has %s", log.String())
		}
	}
}
