package e2e

import (
	"errors"
	"net/http"
	"strings"
	"testing"

	"github.com/halden-market/fletch/client"
)

func TestAnOperatorSeesWhichProcedureTakesTheTime(t *testing.T) {
	t.Parallel()
	c := startSmall(t, 3, 1)
	api, admin := c.at("osaka-1"), c.admin()
	_, err := api.Deploy(within(t), "slow", "def sort(objects, args):\n    objects[0].value = sorted([n * 7919 % 10007 for n in range(20000)])[0]\n")
	check(t, err)
	eventually(t, func() error {
		if _, err := api.Call(within(t), "slow.sort", client.Call{Write: []string{"k@osaka"}}); err != nil {
			return err
		}
		if status, err := api.Status(within(t)); err != nil || len(status.BusyProcedures) == 0 || status.BusyProcedures[0].Costly == 0 {
			return errors.Join(err, errors.New("the status names no costly procedure"))
		}
		return nil
	})
	admin.types("status", 0, "COSTLY\nslow.sort")
	for _, series := range []string{`fletch_procedure_seconds_total{procedure="slow.sort"}`, `fletch_procedure_costly_runs_total{procedure="slow.sort"}`, `phase="queue"`} {
		if !strings.Contains(c.metrics(), series) {
			t.Errorf("the metrics lack %s", series)
		}
	}
}

func TestAReadOfAVersionThatTheClientHasBringsNoValue(t *testing.T) {
	t.Parallel()
	c := startSmall(t, 3, 1)
	url := c.Processes()[0].URL + "/v1/objects/map"
	send(t, c.Token, "PUT", url, "1")
	if a := send(t, c.Token, "GET", url, "", "If-None-Match", `"1"`); a.status != http.StatusNotModified || a.body != "" {
		t.Errorf("at that version it gets %d %s", a.status, a.body)
	}
	send(t, c.Token, "PUT", url, "2")
	if a := send(t, c.Token, "GET", url, "", "If-None-Match", `"1"`); a.status != http.StatusOK || !strings.Contains(a.body, `"value":2`) {
		t.Errorf("after a write it gets %d %s", a.status, a.body)
	}
}
