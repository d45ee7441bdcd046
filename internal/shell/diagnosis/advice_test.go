package diagnosis

import (
	"strings"
	"testing"

	"github.com/halden-market/fletch/client"
)

func TestNoShelfsRecoveryIsAdvisedBesideASecondCluster(t *testing.T) {
	const recovery = "fletch recover 7 --accept-data-loss"
	lost := client.Outage{Cause: string(NoQuorum), Groups: []uint32{7}, Advice: "Run " + recovery, Commands: []string{recovery}}
	outages := BesideASecondCluster([]client.Outage{lost}, "osaka-1")
	if len(outages) != 2 || outages[0].Cause != string(SecondCluster) || !strings.Contains(outages[0].Problem, "osaka-1") {
		t.Fatalf("the outages are %+v", outages)
	}
	if shelves := outages[1]; len(shelves.Commands) > 0 || strings.Contains(shelves.Advice, recovery) {
		t.Errorf("a recovery is offered: %+v", shelves)
	}
}
