package api

import "github.com/halden-market/fletch/client"

func (s *objectHandlers) where(x *exchange) *problem {
	key, p := x.key()
	if p != nil {
		return p
	}
	found := s.backend.Where(key, x.timeout)
	if p := fromRequest(found.Status, "", found.RetryAtOnce); p != nil {
		return p
	}
	n := namer{s.backend.Atlas()}
	location := client.Location{Exists: found.Exists, Moves: uint64(found.Moves), Path: n.proxies(found.Path), Way: n.proxies(found.Way)}
	holder := found.Path[len(found.Path)-1]
	location.Holder = n.proxy(holder)
	if known := n.Proxy(holder); known != nil {
		location.Region = n.region(known.Region)
	}
	return x.answerWith(location)
}
