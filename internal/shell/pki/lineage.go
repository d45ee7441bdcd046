package pki

import (
	"bytes"
	"crypto/tls"
	"encoding/asn1"
	"errors"
	"io"
	"slices"

	"github.com/halden-market/fletch/internal/core/atlas"
)

// A lineage that is too long for a handshake follows it on request. Each step is a byte of length and then its DER,
// and an empty one ends them. The oldest comes first, so the reader can stop at the first that it has no reason to believe.

// mostSteps bounds the steps that a reader keeps, at under 256 bytes each. Only a member can sign any.
const mostSteps = 1 << 16

var errLineage = errors.New("its lineage does not lead to a member")

// LineageFallsShort reports whether the other end of a handshake can prove its join only with the rest of its lineage.
func LineageFallsShort(a *atlas.Atlas, state tls.ConnectionState) bool {
	return extensionOf(state, shortenedExtension) != nil && unknownKey(a, state) != nil && lineageIn(state).latestKnown(a) < 0
}

// WriteLineage sends the proxy's whole lineage.
func (i *Identity) WriteLineage(w io.Writer) error {
	var steps []byte
	for _, step := range slices.Backward(i.lineage) {
		der, err := asn1.Marshal(step)
		if err != nil {
			return err
		}
		steps = append(append(steps, byte(len(der))), der...)
	}
	_, err := w.Write(append(steps, 0))
	return err
}

// ReadLineage reads a whole lineage, and keeps it from the last key that an atlas has. The caller must ask what it Proves.
// An intruder can make it read one step for each proxy of the atlas and one more, and verify one signature.
func ReadLineage(r io.Reader, a *atlas.Atlas) (Lineage, error) {
	var kept Lineage
	var anchor *atlas.Proxy
	later := a.Proxies // a proxy always comes after its sponsor
	for len(kept) <= mostSteps {
		step, err := readStep(r)
		if err != nil {
			return nil, err
		}
		if step == nil {
			slices.Reverse(kept)
			return kept, nil
		}
		switch at := slices.IndexFunc(later, func(p atlas.Proxy) bool { return bytes.Equal(p.PublicKey, step.Key) }); {
		case at >= 0:
			kept, anchor, later = Lineage{*step}, &later[at], later[at+1:]
		case anchor != nil && anchor.State != atlas.Removed && kept[len(kept)-1].admitted(step.Key):
			kept, later = append(kept, *step), nil
		default:
			return nil, errLineage
		}
	}
	return nil, errLineage
}

// readStep returns nil after the last.
func readStep(r io.Reader) (*ancestor, error) {
	var size [1]byte
	if _, err := io.ReadFull(r, size[:]); err != nil || size[0] == 0 {
		return nil, err
	}
	der := make([]byte, size[0])
	if _, err := io.ReadFull(r, der); err != nil {
		return nil, err
	}
	step := new(ancestor)
	_, err := asn1.Unmarshal(der, step)
	return step, err
}
