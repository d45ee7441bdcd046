package crowd

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestATapeIsHeldToWhatOthersWereShownAndToItsLease(t *testing.T) {
	whole := func(version int, value string) string {
		return fmt.Sprintf("event: object\ndata: {\"key\":\"b\",\"version\":%d,\"value\":%s}\n\n", version, value)
	}
	changes := func(data string) string { return "event: changes\ndata: " + data + "\n\n" }
	first := whole(3, `{"free":100,"map":"ff00"}`)
	for rest, want := range map[string]string{
		changes("QRRXUS98ZRc"):                    "<nil> 0",
		changes("QRRXUS98ZRe"):                    "was shown as",
		changes("QRRXUS98ZR"):                     "does not fit",
		first:                                     "came after 3",
		": 0 500\n\n" + changes("QRRXUS98ZRc"):    "<nil> 1",
		"event: stale\ndata: {\"key\":\"b\"}\n\n": "<nil> 1",
	} {
		var v *view
		var err error
		all := make(shown, 2)
		for _, stream := range []string{whole(5, `{"free":98,"map":"ffc0"}`), first + rest} {
			var recorded tape
			recorded.record(strings.NewReader(stream), 0, nil)
			recorded.parts[len(recorded.parts)-1].age = time.Second
			v = newView(all)
			err = recorded.play(v, map[string]int{"b": 1})
		}
		if got := fmt.Sprint(err, " ", v.stales); !strings.Contains(got, want) {
			t.Errorf("%q gives %s, want %s", rest, got, want)
		}
	}
}
