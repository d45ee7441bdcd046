package server

import (
	"cmp"
	"fmt"
	"log/slog"
	"net"
	"net/url"
	"os"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/shell/api"
	"github.com/halden-market/fletch/internal/shell/memorybudget"
	"github.com/halden-market/fletch/internal/shell/tracing"
)

// The ports that a proxy uses unless told otherwise.
const (
	DefaultPort     = "7100"
	DefaultPeerPort = "7200"
)

// Config is what a proxy runs with.
type Config struct {
	Dir string
	// Self says who the proxy is and where others reach it, but for its key. The
	// cluster records that when it joins, so from then on it may be left out.
	Self atlas.JoinRequest
	// Listen and PeerListen default to Self's ports, on all addresses.
	Listen, PeerListen string

	// Seeds are the peer addresses of members, and JoinToken lets a proxy with an
	// empty disk in through any of them. One that can reach no proxy that it knows asks them for the atlas.
	Seeds     []string
	JoinToken string

	// PlainHTTP serves clients without TLS. Otherwise they see the certificate in
	// CertFile and KeyFile, or else one from the cluster's authority that names
	// the host of Self.URL, this machine's loopback addresses and TLSNames.
	PlainHTTP         bool
	CertFile, KeyFile string
	TLSNames          []string
	Limits            api.Limits
	// Memory sets the limit on data, and those of Limits that are left out. 0 means no limit on data.
	Memory  memorybudget.Budget
	Tracing tracing.Config
	// EraseWithin is how long a deleted value may stay on the disk. 0 means erasure.DefaultWithin.
	EraseWithin time.Duration

	// Emulate adds the delays of package world, unless NoDelays, and serves Switches.
	Emulate, NoDelays bool
	Log               *slog.Logger
	// DrainLog, if set, waits for Log's queued lines. It is called before an exit that Run does not return from.
	DrainLog func()
}

// limits are the API's.
func (c *Config) limits() api.Limits {
	l := c.Limits
	l.Connections = cmp.Or(l.Connections, min(c.Memory.Connections(), api.MostConnections))
	l.Strangers = cmp.Or(l.Strangers, c.Memory.Strangers())
	l.BodyBytes = cmp.Or(l.BodyBytes, int64(c.Memory.Bodies()))
	l.AnswerBytes = cmp.Or(l.AnswerBytes, c.Memory.Answers())
	l.TokenBytes = cmp.Or(l.TokenBytes, c.Memory.Tokens())
	return l
}

// JoinRequest fills in what Self leaves out, for a proxy that is new to its cluster.
func (c *Config) JoinRequest() (atlas.JoinRequest, error) {
	who := c.Self
	machine, err := os.Hostname()
	if err != nil {
		return who, err
	}
	who.Addr = cmp.Or(who.Addr, reachable(c.PeerListen, machine, DefaultPeerPort))
	host, _, _ := net.SplitHostPort(who.Addr)
	scheme := "https://"
	if c.PlainHTTP {
		scheme = "http://"
	}
	who.URL = cmp.Or(who.URL, scheme+reachable(c.Listen, host, DefaultPort))
	return who, cmp.Or(checkJoinRequest(who), c.checkPorts(who))
}

// reachable is a listening address with its gaps filled.
func reachable(listen, host, port string) string {
	givenHost, givenPort, _ := net.SplitHostPort(listen)
	if net.ParseIP(givenHost).IsUnspecified() {
		givenHost = ""
	}
	return net.JoinHostPort(cmp.Or(givenHost, host), cmp.Or(givenPort, port))
}

// agreesWith refuses to run one proxy's disk as another proxy, or at an address
// where nobody would look for it.
func (c *Config) agreesWith(a *atlas.Atlas, self *atlas.Proxy) error {
	for _, field := range [][3]string{
		{"--name", c.Self.Name, self.Name},
		{"--region", c.Self.Region, a.Regions[self.Region].Name},
		{"--advertise-addr", c.Self.Addr, self.Addr},
		{"--advertise-url", c.Self.URL, self.URL},
	} {
		if flag, given, recorded := field[0], field[1], field[2]; given != "" && given != recorded {
			return fmt.Errorf("%s joined with %s %s, not %s: to change that, join again with an empty folder", c.Dir, flag, recorded, given)
		}
	}
	return nil
}

// listenAddrs takes the ports that the flags leave out from what the proxy advertises.
func (c *Config) listenAddrs(peerAddr, clientURL string) (clients, peers string) {
	_, peerPort, _ := net.SplitHostPort(peerAddr)
	port := DefaultPort
	if u, err := url.Parse(clientURL); err == nil {
		port = cmp.Or(u.Port(), port)
	}
	return cmp.Or(c.Listen, ":"+port), cmp.Or(c.PeerListen, ":"+peerPort)
}
