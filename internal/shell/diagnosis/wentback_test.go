package diagnosis

import (
	"testing"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
)

func TestAFollowerThatHearsOfACommitEarlyHasNoOldDisk(t *testing.T) {
	for _, serves := range []bool{true, false} {
		var leader node.ReplicaState
		leader.Voters, leader.Applied, leader.Leader = [][]object.ProxyID{{1, 2, 3}}, 1, 1
		follower := leader
		leader.Serves, follower.Refuted = serves, true
		s := &Survey{atlas: &atlas.Atlas{}, replicas: map[object.ShelfID]map[object.ProxyID]node.ReplicaState{theAtlas: {1: leader, 2: follower, 3: follower}}}
		if s.wentBack(theAtlas) == serves {
			t.Errorf("its leader serves: %t, and it has gone back: %t", serves, serves)
		}
	}
}
