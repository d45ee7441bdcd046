package diagnosis

import (
	"strings"
	"testing"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/traffic"
)

func TestAWarningNamesTheProxyWhoseFeedsAreHeldUp(t *testing.T) {
	a := &atlas.Atlas{Proxies: []atlas.Proxy{{ID: 1, Name: "osaka-1"}}}
	for trouble, cause := range map[traffic.FeedTrouble]string{
		{Uncopied: true}:               "feeds_copying",
		{Uncopied: true, NoRoom: true}: "feeds_disk",
		{NoRoom: true, Refusing: true}: "feeds_disk",
	} {
		got := Warnings(a, &atlas.ClusterStatus{Fullness: []traffic.Fullness{{Feeds: trouble}}})
		if len(got) != 1 || got[0].Cause != cause || got[0].Refusing != trouble.Refusing || !strings.Contains(got[0].Problem, "osaka-1") {
			t.Errorf("for %+v the warnings are %+v", trouble, got)
		}
	}
}
