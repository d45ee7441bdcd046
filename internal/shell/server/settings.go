package server

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/shell/erasure"
	"github.com/halden-market/fletch/internal/shell/pki"
)

// A setting that would defeat a promise, or could never work, is refused before anything has been recorded.
// journal/refused-settings.md goes through them all.

const (
	// leastReceipts lets a retry outlast a failover, though right clocks may seem 2 s apart.
	leastReceipts = 5 * time.Second
	// mostReceipts keeps sums of times from overflowing.
	mostReceipts = 150 * 365 * 24 * time.Hour
	// leastReplaceAfter outlasts a lost report, of which each proxy sends one a second.
	leastReplaceAfter = 3 * time.Second
	// connectionBytes is about what an idle connection with TLS takes.
	connectionBytes = 16 << 10
)

// checkSettings is for those of a new cluster, which are fixed for its life.
func checkSettings(s atlas.Settings) error {
	switch {
	case s.Replicas != 3 && s.Replicas != 5 && s.Replicas != 7:
		return fmt.Errorf("a shelf has 3, 5 or 7 replicas, not %d", s.Replicas)
	case s.Receipts < leastReceipts:
		return fmt.Errorf("--receipts is at least %v, or new operations and retries would be too old to run", leastReceipts)
	case s.Receipts > mostReceipts:
		return errors.New("--receipts is at most 150 years")
	case s.ReplaceAfter < leastReplaceAfter:
		return fmt.Errorf("--replace-after is at least %v, or proxies that are well would count as lost", leastReplaceAfter)
	case s.RetireAfter < s.ReplaceAfter:
		return fmt.Errorf("--retire-after is no shorter than --replace-after, which is %v", s.ReplaceAfter)
	}
	return nil
}

// Check refuses what is wrong with a proxy's settings in any cluster.
func (c *Config) Check() error {
	switch {
	case c.Dir == "":
		return errors.New("--data is empty")
	case pki.HostBytes(c.TLSNames) > pki.MostHostBytes:
		return fmt.Errorf("the hosts of --tls-name have over %d KiB in all: use a wildcard, or --tls-cert", pki.MostHostBytes>>10)
	case c.Limits.Connections < 0:
		return errors.New("--max-connections is negative")
	case c.Memory > 0 && c.Limits.Connections > int(c.Memory)/connectionBytes:
		return fmt.Errorf("--max-connections is at most %d with %d MiB of --memory, or connections alone could exceed that", int(c.Memory)/connectionBytes, c.Memory>>20)
	}
	for _, name := range c.TLSNames {
		if name != "" && !isHost(strings.TrimPrefix(name, "*.")) {
			return fmt.Errorf("--tls-name takes names and addresses without a port, and not %q", name)
		}
	}
	for flag, addrs := range map[string][]string{"--listen": {c.Listen}, "--peer-listen": {c.PeerListen}, "--join": c.Seeds} {
		for _, addr := range addrs {
			if port, valid := portOf(addr); addr != "" && (!valid || port == 0 && flag == "--join") {
				return fmt.Errorf("%s takes HOST:PORT, with a port from 1 to 65535, and not %q", flag, addr)
			}
		}
	}
	return cmp.Or(c.checkCertificate(), c.Tracing.Check())
}

// CheckEraseWithin refuses a time within which a cluster's receipts, and the values in them, would not have gone.
func CheckEraseWithin(within, receipts time.Duration) error {
	if least := erasure.LeastWithin(receipts); within < least {
		return fmt.Errorf("--erase-within is %v, but the cluster keeps receipts for %v, and they hold deleted values: give every proxy --erase-within %v or more", within, receipts, least)
	}
	return nil
}

var validName = regexp.MustCompile(`^[a-z0-9][a-z0-9-]{0,62}$`)

// checkJoinRequest is for what the cluster will record of a new proxy.
func checkJoinRequest(who atlas.JoinRequest) error {
	if !validName.MatchString(who.Name) || !validName.MatchString(who.Region) {
		return errors.New("a new proxy needs --name and --region, each of lower-case letters, digits and dashes")
	}
	if host, port, err := net.SplitHostPort(who.Addr); err != nil || !isHost(host) || !isPort(port) {
		return fmt.Errorf("--advertise-addr is HOST:PORT as other proxies can dial it, not %q", who.Addr)
	}
	u, err := url.Parse(who.URL)
	if strings.ContainsAny(who.URL, "@?#") {
		return errors.New("--advertise-url is shown to every client, which adds its paths to it, so it has no password, query or fragment")
	} else if err != nil || u.Scheme != "http" && u.Scheme != "https" || !isHost(u.Hostname()) || u.Port() != "" && !isPort(u.Port()) {
		return fmt.Errorf("--advertise-url is https://HOST:PORT as clients can dial it, not %q", who.URL)
	}
	return nil
}

// checkPorts refuses a new proxy that could not be served as it advertises.
func (c *Config) checkPorts(who atlas.JoinRequest) error {
	u, err := url.Parse(who.URL)
	if err != nil {
		return err
	}
	clients, peers := c.listenAddrs(who.Addr, who.URL)
	if u.Host == who.Addr || overlap(clients, peers) {
		return errors.New("clients and proxies need a port each: see --listen and --advertise-url, and --peer-listen and --advertise-addr")
	}
	return c.checkScheme(who.URL)
}

// checkScheme is for every start, since the cluster keeps the URL and not --plain-http.
func (c *Config) checkScheme(clientURL string) error {
	u, err := url.Parse(clientURL)
	if err != nil || u.Scheme != "http" || c.PlainHTTP {
		return err
	}
	clients, _ := c.listenAddrs("", clientURL)
	served, _ := portOf(clients)
	if dialled, _ := portOf(":" + cmp.Or(u.Port(), "80")); dialled == served {
		return fmt.Errorf("--advertise-url %s would have clients send their tokens in the clear, to a port that expects TLS: use --plain-http, or https:// with an empty folder", clientURL)
	}
	return nil
}

// portOf takes what a listener does, such as the name of a service, or 0 for any port.
func portOf(addr string) (port int, valid bool) {
	_, text, _ := net.SplitHostPort(addr)
	port, err := net.LookupPort("tcp", text)
	return port, text != "" && err == nil
}

// overlap reports whether only one of two addresses can be listened at.
func overlap(a, b string) bool {
	const everywhere = "*"
	a, b = reachable(a, everywhere, ""), reachable(b, everywhere, "")
	hostA, _, _ := net.SplitHostPort(a)
	hostB, _, _ := net.SplitHostPort(b)
	portA, _ := portOf(a)
	portB, _ := portOf(b)
	return portA != 0 && portA == portB && (hostA == hostB || hostA == everywhere || hostB == everywhere)
}

// hostName takes no mistyped IP address. A container's name may have only digits.
var hostName = regexp.MustCompile(`^(([\w-]+\.)*[\w-]*([A-Za-z]|\d-\d)[\w-]*\.?|\d{12})$`)

// isHost reports whether a name or an address can stand for one machine.
func isHost(host string) bool {
	ip, err := netip.ParseAddr(host)
	if err != nil {
		return hostName.MatchString(host)
	}
	ip = ip.Unmap()
	return ip.IsGlobalUnicast() || ip.IsLoopback() || ip.IsLinkLocalUnicast()
}

func isPort(text string) bool {
	port, err := strconv.ParseUint(text, 10, 16)
	return err == nil && port > 0
}
