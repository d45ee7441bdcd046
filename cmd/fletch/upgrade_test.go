package main

import (
	"strings"
	"testing"

	"github.com/halden-market/fletch/client"
)

func TestTheStatusSaysWhereAnUpgradeStands(t *testing.T) {
	for _, c := range []struct {
		required, a, b int
		says           string
	}{
		{1, 1, 1, "is at version 1."},
		{1, 2, 1, "1 of 2 proxies support version 2. Not yet, or not heard: b."},
		{1, 0, 2, "not heard: a."},
		{1, 2, 2, "`fletch raise-version 2` ends the upgrade, and the way back."},
		{2, 2, 0, "or removed: b."},
		{2, 2, 2, "has noted that on its disk."},
	} {
		status := client.Status{
			Complete: true, ClusterVersion: 1, RequiredVersion: c.required,
			Proxies: []client.ProxyStatus{{Name: "a", NewestVersion: c.a}, {Name: "b", NewestVersion: c.b}},
		}
		if got := describeUpgrade(&status); !strings.HasSuffix(got, c.says) {
			t.Errorf("%+v: %s", c, got)
		}
	}
}
