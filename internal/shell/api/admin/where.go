package admin

import (
	"time"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/shell/api/problem"
)

// Where tells which proxy holds a key, and by which way it is found.
func (s *Handlers) Where(key object.Key, timeout time.Duration) (client.Location, *problem.Problem) {
	found := s.backend.Where(key, timeout)
	if p := problem.FromRequest(found.Status, "", found.RetryAtOnce); p != nil {
		return client.Location{}, p
	}
	n := namer{s.backend.Atlas()}
	location := client.Location{Exists: found.Exists, Moves: uint64(found.Moves), Path: n.proxies(found.Path), Way: n.proxies(found.Way)}
	holder := found.Path[len(found.Path)-1]
	location.Holder = n.proxy(holder)
	if known := n.Proxy(holder); known != nil {
		location.Region = n.region(known.Region)
	}
	return location, nil
}
