package fanout

import (
	"testing"
	"time"
)

func TestAskingInVainIsCheapInAFleetOfAnySize(t *testing.T) {
	const minute = 60
	for peers, most := range map[int]int{15: 20, 100: 30, 1000: 140} {
		sent := 0
		for at := time.Duration(0); at < minute*time.Second; at += max(time.Second, Pause(peers, at)) {
			sent += peers
		}
		if sent/minute > most {
			t.Errorf("%d peers cost %d messages a second", peers, sent/minute)
		}
		if Pause(peers, 0) != 0 || Pause(peers, 1000*time.Hour) > LongestPause {
			t.Errorf("with %d peers, a first try is held back, or a late one for too long", peers)
		}
	}
}
