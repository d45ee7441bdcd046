package dev

import (
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"strconv"
)

// Ports are taken from below the range that most kernels give to outgoing connections.
const lowestPort, highestPort = 10000, 32000

// Ports reserves TCP ports on the loopback address. It holds the UDP port of the
// same number, so other clusters leave a port alone even while its proxy is dead.
// Nor can an outgoing connection take it meanwhile.
// The zero value starts at a random port.
type Ports struct {
	next int
	held []io.Closer
}

// Take reserves a free port.
func (p *Ports) Take() (int, error) {
	if p.next == 0 {
		p.next = lowestPort + rand.IntN(highestPort-lowestPort)
	}
	for range highestPort - lowestPort {
		port := p.next
		p.next++
		if p.next == highestPort || p.next > math.MaxUint16 {
			p.next = lowestPort
		}
		if p.reserve(port) == nil {
			return port, nil
		}
	}
	return 0, errors.New("no port is free")
}

func (p *Ports) reserve(port int) error {
	addr := net.JoinHostPort(loopback, strconv.Itoa(port))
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
