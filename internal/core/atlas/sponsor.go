package atlas

import (
	"bytes"
	"slices"

	"github.com/halden-market/fletch/internal/core/object"
)

//msgp:tuple Sponsorship

// Sponsorship is the word of the member through which a proxy joined. By it, proxies whose disks
// are from before that join can tell the newcomer from an intruder. See pki.Sponsored.
type Sponsorship struct {
	By        object.ProxyID
	Signature []byte
}

// Follows reports whether this atlas can be a later version in the history of another.
// A history that began again from old disks has a later term, and may have admitted other proxies.
func (a *Atlas) Follows(earlier *Atlas) bool {
	if a.Version <= earlier.Version || len(a.Proxies) < len(earlier.Proxies) {
		return false
	}
	sameKey := func(p, q Proxy) bool { return bytes.Equal(p.PublicKey, q.PublicKey) }
	recovered := a.Version.Generation() > earlier.Version.Generation()
	return (recovered || a.Entry.Compare(earlier.Entry) >= 0) && slices.EqualFunc(a.Proxies[:len(earlier.Proxies)], earlier.Proxies, sameKey)
}
