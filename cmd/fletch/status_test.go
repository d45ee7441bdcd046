package main

import (
	"strings"
	"testing"

	"github.com/halden-market/fletch/client"
)

func TestTheStatusNamesAShelfThatLacksRoom(t *testing.T) {
	var said strings.Builder
	describeTrouble(&said, &client.Status{
		Proxies: []client.ProxyStatus{{Name: "osaka-1", Up: true, State: "leaving"}},
		Shelves: []client.ShelfStatus{{ID: 7, Voters: []string{"osaka-1"}, NoRoom: true}},
	})
	for _, want := range []string{"Shelf 7", "ROOM", "osaka-1 (leaving)"} {
		if !strings.Contains(said.String(), want) {
			t.Errorf("%q lacks %q", &said, want)
		}
	}
}

func TestTheStatusFailsBesideASecondCluster(t *testing.T) {
	onlyReads(t, map[string]any{"/v1/status": client.Status{Complete: true, Outages: []client.Outage{{Cause: "second_cluster"}}}})
	expectRun(t, "", []string{"status"}, 1, "OUTAGE (second_cluster)", "a second cluster runs")
}
