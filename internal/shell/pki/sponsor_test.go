package pki

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"testing"

	"github.com/halden-market/fletch/internal/core/atlas"
)

func formed() (*atlas.Atlas, *Identity) {
	a, founder := bootstrap()
	a = a.Edit()
	a.Version = atlas.FirstReplicated
	founder.SetAtlas(a)
	return a, founder
}

// through admits a proxy with the signature of one member, and the name of another, who is usually the same.
func through(a *atlas.Atlas, signer, named *Identity) (*atlas.Atlas, *Identity) {
	key := must(NewKey())
	sponsor := must(signer.Sponsor(key.Public()))
	sponsor.By = named.id
	a = a.Edit()
	must(0, a.Do(atlas.Command{Join: &atlas.JoinRequest{Name: fmt.Sprint("a-", len(a.Proxies)+1), Region: "a", PublicKey: key.Public(), Sponsor: sponsor}}))
	return a, certified(key, a)
}

func shown(i *Identity) tls.ConnectionState {
	state := tls.ConnectionState{HandshakeComplete: true}
	for _, der := range i.chain() {
		state.PeerCertificates = append(state.PeerCertificates, must(x509.ParseCertificate(der)))
	}
	return state
}

func TestALineageLeadsToAnyOlderAtlas(t *testing.T) {
	old, last := formed()
	a := old
	for depth := 1; depth <= longestLineage+1; depth++ {
		a, last = through(a, last, last)
		state := shown(last)
		if Sponsored(old, state) != (depth <= longestLineage) || Sponsored(a, state) {
			t.Errorf("at depth %d it is judged wrongly", depth)
		}
		state.PeerCertificates = append(state.PeerCertificates, state.PeerCertificates[1:]...) // as during a rotation
		if err := checkChainSize(state); err != nil {
			t.Errorf("at depth %d: %v", depth, err)
		}
	}
}

func TestOnlyAMembersSignatureProvesAJoin(t *testing.T) {
	first, founder := formed()
	old, member := through(first, founder, founder)
	later, newcomer := through(old, member, member)
	if !Sponsored(old, shown(newcomer)) {
		t.Fatal("a true newcomer is not believed")
	}
	removed, recovered := old.Edit(), old.Edit()
	removed.Proxy(member.id).State = atlas.Removed
	recovered.Version = old.Version.NextGeneration()
	_, certifiedOnly := admitted(old, "a-9")
	_, forged := through(old, newcomer, founder)
	_, forgedBelow := through(later, founder, newcomer)
	for name, believed := range map[string]bool{
		"a removed sponsor":          Sponsored(removed, shown(newcomer)),
		"a join before a recovery":   Sponsored(recovered, shown(newcomer)),
		"the authority's word":       Sponsored(old, shown(certifiedOnly)),
		"another key's signature":    Sponsored(old, shown(forged)),
		"the same, further from one": Sponsored(old, shown(forgedBelow)),
	} {
		if believed {
			t.Errorf("%s is proof", name)
		}
	}
}
