package transport

import (
	"cmp"
	"context"
	"errors"
	"net"
	"slices"
	"strings"
	"sync"
	"time"
)

const (
	// lookupTimeout lets the resolver get past name servers that are dead, for each of which it waits 5 s.
	lookupTimeout = time.Minute
	// lookupPatience is how long a dial waits for a lookup, if it has an earlier one to go by.
	lookupPatience = 250 * time.Millisecond
	// headStart is how long one of a peer's addresses is tried alone.
	headStart = 300 * time.Millisecond
)

// addressBook looks up the peers' host names, and remembers the answers for when name servers are slow or dead.
// An old address can do no harm, since the atlas pins the key that must answer there.
type addressBook struct {
	ctx     context.Context
	resolve func(ctx context.Context, host string) ([]string, error)
	dial    func(ctx context.Context, network, addr string) (net.Conn, error)

	mu    sync.Mutex
	hosts map[string]*host
}

type host struct {
	ips     []string      // of the last lookup that a name server answered
	err     error         // of the last lookup
	looking chan struct{} // closed when the lookup under way ends; nil if there is none
}

func newAddressBook(ctx context.Context) *addressBook {
	tcp := &net.Dialer{Timeout: dialTimeout, KeepAlive: -1}
	return &addressBook{ctx: ctx, resolve: net.DefaultResolver.LookupHost, dial: tcp.DialContext, hosts: map[string]*host{}}
}

// learn looks up a peer's address in the background, before it is needed.
func (b *addressBook) learn(addr string) {
	if name, _, err := net.SplitHostPort(addr); err == nil && net.ParseIP(name) == nil {
		b.refresh(name)
	}
}

// refresh begins a lookup unless one is under way. It reports whether an earlier one has found addresses.
func (b *addressBook) refresh(name string) (ended <-chan struct{}, known bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.hosts[name] == nil {
		b.hosts[name] = &host{}
	}
	h := b.hosts[name]
	if h.looking == nil {
		h.looking = make(chan struct{})
		go b.lookUp(name, h)
	}
	return h.looking, len(h.ips) > 0
}

func (b *addressBook) lookUp(name string, h *host) {
	ctx, cancel := context.WithTimeout(b.ctx, lookupTimeout)
	defer cancel()
	ips, err := b.resolve(ctx, name)
	b.mu.Lock()
	defer b.mu.Unlock()
	if dns := new(net.DNSError); err == nil || errors.As(err, &dns) && dns.IsNotFound {
		h.ips = ips
	}
	h.err = err
	close(h.looking)
	h.looking = nil
}

// find returns a host's addresses, or else why it has none.
func (b *addressBook) find(name string) ([]string, error) {
	if net.ParseIP(name) != nil {
		return []string{name}, nil
	}
	ended, known := b.refresh(name)
	var patience <-chan time.Time
	if known {
		patience = time.After(lookupPatience)
	}
	select {
	case <-ended:
	case <-patience:
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if h := b.hosts[name]; len(h.ips) > 0 {
		return h.ips, nil
	}
	return nil, cmp.Or(b.hosts[name].err, errors.New("no address is known"))
}

// connect makes a connection to one of a peer's addresses.
func (b *addressBook) connect(addr string) (net.Conn, error) {
	name, port, err := net.SplitHostPort(addr)
	if err != nil {
		return nil, err
	}
	ips, err := b.find(name)
	if err != nil {
		return nil, err
	}
	return b.race(bothFamiliesFirst(ips), port)
}

// bothFamiliesFirst gives the second place to the other of IPv4 and IPv6, since a firewall may drop all of one.
func bothFamiliesFirst(ips []string) []string {
	other := slices.IndexFunc(ips, func(ip string) bool { return strings.Contains(ip, ":") != strings.Contains(ips[0], ":") })
	if other < 0 {
		return ips
	}
	return slices.Concat(ips[:1], ips[other:other+1], ips[1:other], ips[other+1:])
}

type attempt struct {
	tcp net.Conn
	err error
}

// race returns the first connection that is made, or else the first error. It begins
// each attempt after the headStart of the one before, or as soon as one fails.
func (b *addressBook) race(ips []string, port string) (net.Conn, error) {
	ctx, cancel := context.WithCancel(b.ctx)
	defer cancel()
	ended, over := make(chan attempt), make(chan struct{})
	defer close(over)
	try := func(ip string) {
		tcp, err := b.dial(ctx, "tcp", net.JoinHostPort(ip, port))
		select {
		case ended <- attempt{tcp, err}:
		case <-over:
			if err == nil {
				_ = tcp.Close()
			}
		}
	}
	var err error
	for unfailed := len(ips); unfailed > 0; {
		var next <-chan time.Time
		if len(ips) > 0 {
			go try(ips[0])
			ips, next = ips[1:], time.After(headStart)
		}
		select {
		case <-next:
		case a := <-ended:
			if a.err == nil {
				return a.tcp, nil
			}
			err = cmp.Or(err, a.err)
			unfailed--
		}
	}
	return nil, err
}
