package dev

import "testing"

func TestPortsGoOnFromAHighFirstOne(t *testing.T) {
	const first = 42_000
	p := Ports{next: first}
	defer p.Release()
	for range 2 {
		if port, err := p.Take(); err != nil || port < first {
			t.Fatalf("got port %d, and %v", port, err)
		}
	}
}
