package replica

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/halden-market/fletch/internal/golden"
)

func TestGoldenRaft(t *testing.T) {
	golden.Check(t, "raft", func(s *golden.Sheet) {
		s.Line("lease: %v, trusted for %v", leaseTime, leaseTrusted)
		for number, name := range raftpb.MessageType_name {
			s.Line("type %s: %d", name, number)
		}
	})
}
