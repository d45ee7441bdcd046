// Package source says where connections come from, for those that must tell a flood from its victims.
package source

import (
	"net"
	"net/netip"
)

// Of is the address at a connection's other end. It takes all the addresses of an IPv6 network for one.
func Of(c net.Conn) netip.Prefix { return prefix(c, 64) }

// Exactly is that address alone.
func Exactly(c net.Conn) netip.Prefix { return prefix(c, 128) }

func prefix(c net.Conn, bits int) (address netip.Prefix) {
	if tcp, ok := c.RemoteAddr().(*net.TCPAddr); ok {
		ip := tcp.AddrPort().Addr().Unmap()
		address, _ = ip.Prefix(min(ip.BitLen(), bits))
	}
	return address
}

// fewestRemembered is how many other addresses must be added to a Set before one is forgotten.
const fewestRemembered = 16 << 10

// Set remembers addresses, in bounded memory. The zero value is empty.
type Set struct{ newer, older map[netip.Prefix]bool }

// Add remembers an address, and may forget old ones.
func (s *Set) Add(address netip.Prefix) {
	if s.newer == nil || len(s.newer) >= fewestRemembered {
		s.newer, s.older = map[netip.Prefix]bool{}, s.newer
	}
	s.newer[address] = true
}

// Has reports whether an address is remembered.
func (s *Set) Has(address netip.Prefix) bool { return s.newer[address] || s.older[address] }

// Remove forgets an address.
func (s *Set) Remove(address netip.Prefix) {
	delete(s.newer, address)
	delete(s.older, address)
}
