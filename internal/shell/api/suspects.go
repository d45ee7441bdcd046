package api

import "net/netip"

// fewestRemembered is how many other addresses must become suspects before one is forgotten.
const fewestRemembered = 16 << 10

// suspects remembers the addresses whose latest connection ended without a token, while strangers were many.
// Their connections look like anybody's until they end, so only this tells a flood from a rush. The zero value is empty.
type suspects struct{ newer, older map[netip.Prefix]bool }

func (s *suspects) add(address netip.Prefix) {
	if s.newer == nil || len(s.newer) >= fewestRemembered {
		s.newer, s.older = map[netip.Prefix]bool{}, s.newer
	}
	s.newer[address] = true
}

func (s *suspects) has(address netip.Prefix) bool { return s.newer[address] || s.older[address] }

func (s *suspects) forgive(address netip.Prefix) {
	delete(s.newer, address)
	delete(s.older, address)
}
