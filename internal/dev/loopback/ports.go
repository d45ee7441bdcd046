// Package loopback reserves ports for servers that will listen later, or again. A port that was only
// found free can be given to any outgoing connection before its server comes.
package loopback

import (
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"strconv"
)

// Host is the address whose ports are reserved.
const Host = "127.0.0.1"

// Ports are taken from below the range that most kernels give to outgoing connections.
const lowestPort, highestPort = 10000, 32000

// Ports reserves TCP ports on the loopback address. It holds the UDP port of the
// same number, so other clusters leave a port alone even while its proxy is dead.
// Nor can an outgoing connection take it meanwhile.
type Ports struct {
	Next int // where to look first; 0 means at random
	held []io.Closer
}

// Take reserves a free port.
func (p *Ports) Take() (int, error) {
	if p.Next == 0 {
		p.Next = lowestPort + rand.IntN(highestPort-lowestPort)
	}
	for range highestPort - lowestPort {
		port := p.Next
		p.Next++
		if p.Next == highestPort || p.Next > math.MaxUint16 {
			p.Next = lowestPort
		}
		if p.Reserve(port) == nil {
			return port, nil
		}
	}
	return 0, errors.New("no port is free")
}

// Reserve takes one certain port.
func (p *Ports) Reserve(port int) error {
	addr := net.JoinHostPort(Host, strconv.Itoa(port))
	claim, err := net.ListenPacket("udp", addr)
	if err != nil {
		return fmt.Errorf("port %d is taken: %w", port, err)
	}
	probe, err := net.Listen("tcp", addr)
	if err != nil {
		_ = claim.Close()
		return fmt.Errorf("port %d is taken: %w", port, err)
	}
	_ = probe.Close()
	socket, err := withhold(port)
	if err != nil {
		_ = claim.Close()
		return fmt.Errorf("port %d is taken: %w", port, err)
	}
	p.held = append(p.held, claim, socket)
	return nil
}

// Release gives all the ports back.
func (p *Ports) Release() {
	for _, claim := range p.held {
		_ = claim.Close()
	}
	p.held = nil
}

// Test is what ForTest needs of a testing.TB.
type Test interface {
	Cleanup(func())
	Fatal(...any)
}

// ForTest reserves an address until a test ends.
func ForTest(t Test) string {
	var ports Ports
	t.Cleanup(ports.Release)
	port, err := ports.Take()
	if err != nil {
		t.Fatal(err)
	}
	return net.JoinHostPort(Host, strconv.Itoa(port))
}
