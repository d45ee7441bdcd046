package pki

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
)

const (
	// TrustFileName is where a data folder has TrustFile.
	TrustFileName = "ca.pem"
	// certificatesFile lets a proxy restart while no keeper can be reached. Of two from one authority, the second has replaced the first.
	certificatesFile = "certificates.json"
)

const (
	// renewBefore is therefore how long the cluster can do without any keeper.
	renewBefore = 20 * 24 * time.Hour
	// A certificate with more than this left was signed by a clock that was ahead, or else is judged by one that is behind.
	longestLeft = certificateLife + 24*time.Hour
	// All proxies hear of a next authority at once, and keepers serve clients too. So those
	// that are in no hurry spread their questions over this much time for each proxy.
	spreadPerProxy = 10 * time.Millisecond
	longestSpread  = 5 * time.Second
)

// Renewer keeps a proxy supplied with a fresh certificate from each authority.
type Renewer struct {
	identity *Identity
	keeper   *Keeper // this proxy's own
	hosts    []string
	replaced []Certificate // from each authority, the last but one, or the last before leaps in a row
	unsaved  bool
	log      *slog.Logger
}

// NewRenewer gives an identity the certificates that its data folder has. Those to come
// will name the hosts under which the proxy serves clients, if any.
func NewRenewer(identity *Identity, keeper *Keeper, hosts []string) *Renewer {
	r := &Renewer{identity: identity, keeper: keeper, hosts: hosts, log: keeper.log}
	var saved []Certificate
	err := loadJSON(filepath.Join(keeper.dir, certificatesFile), &saved)
	for _, c := range saved {
		err = errors.Join(err, r.accept(c))
	}
	if err != nil {
		r.log.Warn("ignoring a certificate", "file", certificatesFile, "error", err)
	}
	return r
}

// PublishTrust brings a data folder's copy of TrustFile up to date.
func PublishTrust(dir string, a *atlas.Atlas) error {
	path, want := filepath.Join(dir, TrustFileName), TrustFile(a)
	if have, err := os.ReadFile(path); err == nil && bytes.Equal(have, want) {
		return nil
	}
	return writeDurably(path, want, 0o644)
}

// Renew gets the certificates that are missing or due. Call it from one goroutine, whenever
// the authorities have changed, now and then besides, and again after an error.
func (r *Renewer) Renew(ctx context.Context) (err error) {
	a := r.keeper.cluster.Atlas()
	r.identity.SetAtlas(a)
	r.identity.setTime(r.keeper.cluster.Now())
	for _, ca := range published(a) {
		if r.due(ca) || r.undoesJump(ca, r.keeper.cluster.Now().Add(certificateLife)) {
			err = errors.Join(err, r.renew(ctx, a, ca))
		}
	}
	if r.unsaved {
		_, certificates := r.identity.state()
		failure := saveJSON(filepath.Join(r.keeper.dir, certificatesFile), slices.Concat(r.replaced, certificates))
		r.unsaved = failure != nil
		err = errors.Join(err, failure)
	}
	return err
}

// fitting is the proxy's certificate from an authority, unless it has none or that names other hosts.
func (r *Renewer) fitting(ca atlas.Authority) *Certificate {
	_, certificates := r.identity.state()
	if c := find(certificates, ca); c != nil && slices.Equal(c.Hosts, r.hosts) {
		return c
	}
	return nil
}

func (r *Renewer) due(ca atlas.Authority) bool {
	c := r.fitting(ca)
	return c == nil || c.leaf.NotAfter.Sub(r.keeper.cluster.Now()) < renewBefore
}

// undoesJump reports whether a certificate with some end should replace one that was signed while clocks were ahead.
// Clocks that are behind also make a certificate look too long. But only those that have come back give an end after its predecessor's.
func (r *Renewer) undoesJump(ca atlas.Authority, end time.Time) bool {
	c, before, now := r.fitting(ca), find(r.replaced, ca), r.keeper.cluster.Now()
	return c != nil && before != nil && c.leaf.NotAfter.Sub(now) > longestLeft && end.Sub(now) > renewBefore && !end.Before(before.leaf.NotAfter)
}

// accept gives the identity a certificate, and remembers the one that this replaces.
func (r *Renewer) accept(c Certificate) error {
	_, before := r.identity.state()
	if err := r.identity.Accept(c); err != nil {
		return err
	}
	_, kept := r.identity.state()
	ca := atlas.Authority{Certificate: c.Authority}
	old := find(before, ca)
	if earlier := find(r.replaced, ca); leaps(earlier, old) && leaps(old, find(kept, ca)) {
		return nil // clocks may have jumped twice, and the earlier one is from before both
	}
	r.replaced = slices.DeleteFunc(r.replaced, func(earlier Certificate) bool {
		return earlier.from(ca) || find(kept, atlas.Authority{Certificate: earlier.Authority}) == nil
	})
	if old != nil {
		r.replaced = append(r.replaced, *old)
	}
	return nil
}

// leaps reports whether a certificate had ended when the next was signed.
func leaps(c, next *Certificate) bool {
	return c != nil && next != nil && next.leaf.NotAfter.Sub(c.leaf.NotAfter) > certificateLife
}

// renew replaces a certificate only by one that lasts longer, or undoes a jump. So a keeper's slow clock takes nothing away.
func (r *Renewer) renew(ctx context.Context, a *atlas.Atlas, ca atlas.Authority) error {
	if current := r.fitting(a.Authorities[0]); current != nil && r.keeper.cluster.Now().Before(current.leaf.NotAfter) {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(rand.N(min(time.Duration(len(a.Proxies))*spreadPerProxy, longestSpread))):
		}
	}
	q := question{Authority: ca.Began, Hosts: r.hosts}
	got, err := r.keeper.answer(a, r.identity.id, q)
	if err != nil {
		got, err = askKeepers(ctx, r.keeper.cluster, a, r.identity.id, q)
	}
	if err != nil {
		return err
	}
	fresh := Certificate{Authority: ca.Certificate, DER: got.Certificate.DER, Hosts: r.hosts}
	leaf, err := r.identity.check(fresh)
	if err != nil {
		return err
	}
	if old := r.fitting(ca); old == nil || leaf.NotAfter.After(old.leaf.NotAfter) || r.undoesJump(ca, leaf.NotAfter) {
		if err := r.accept(fresh); err != nil {
			return err
		}
		r.unsaved = true
		r.log.Info("got a certificate", "authority", Fingerprint(ca.Certificate), "until", leaf.NotAfter)
	}
	if r.due(ca) {
		return fmt.Errorf("a new certificate ends as soon as %v: the keeper's clock or this proxy's is wrong", leaf.NotAfter)
	}
	return nil
}
