package atlas

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/halden-market/fletch/internal/core/object"
)

//msgp:ignore Roster

// Roster is the part of an atlas that says who is in the cluster, and who ever was.
//
// A record stands for one disk, and is never dropped or used again: a proxy that has lost its disk
// has a new key, and so gets a new record, while the one of its name becomes Removed for good.
// So an ID means the same disk in every version of a history, and a proxy with an old atlas may lack
// a record, but never takes one proxy for another. No vote or acknowledgement of a disk that is gone
// can pass for its successor's.
//
// Invariants:
//   - Record i has the ID i+1, and no two records have the same key.
//   - Of the records with one name, at most the last is not Removed.
type Roster []Proxy

// Roster shares the atlas's records.
func (a *Atlas) Roster() Roster { return a.Proxies }

func (r Roster) proxy(id object.ProxyID) *Proxy { return numbered(r, id) }

func (r Roster) named(name string) *Proxy {
	return find(r, func(p *Proxy) bool { return p.Name == name && p.State != Removed })
}

// Fleet yields the proxies that have not been removed.
func (r Roster) Fleet(yield func(*Proxy) bool) {
	for i := range r {
		if p := &r[i]; p.State != Removed && !yield(p) {
			return
		}
	}
}

// upTo lists the proxies that are in no worse a state than worst.
func (r Roster) upTo(worst ProxyState) (ids []object.ProxyID) {
	for i := range r {
		if r[i].State <= worst {
			ids = append(ids, r[i].ID)
		}
	}
	return ids
}

// RegionsUp counts the regions in which a new shelf could have voters.
func (r Roster) RegionsUp() int {
	regions := map[RegionID]bool{}
	for _, p := range r {
		if p.State == Up {
			regions[p.Region] = true
		}
	}
	return len(regions)
}

// HasKey reports whether a key has ever been admitted.
func (r Roster) HasKey(key []byte) bool {
	return slices.ContainsFunc(r, func(p Proxy) bool { return bytes.Equal(p.PublicKey, key) })
}

// ClusterID is a digest of the founder's key, which stays in the atlas after that proxy has gone.
func (r Roster) ClusterID() string {
	if len(r) == 0 {
		return ""
	}
	return fmt.Sprintf("%.16x", sha256.Sum256(r[0].PublicKey))
}

// ErrSuccessorAnswers refuses a return for good.
var ErrSuccessorAnswers = errors.New("the proxy that has replaced it is running")

// CheckReturn says why a join that names an outlived proxy can never be granted, or returns nil.
//
// A machine that was wiped and then rolled back runs on the disk of a proxy that its own next life has replaced.
// It may join again, as it could with an empty disk. Nothing shows that it is the same machine but its address,
// and any other must not lie in wait for a moment in which its successor is silent.
func (r Roster) CheckReturn(who *JoinRequest) error {
	if who.Outlived == 0 || r.HasKey(who.PublicKey) {
		return nil
	}
	outlived, successor := r.proxy(who.Outlived), r.named(who.Name)
	switch {
	case outlived == nil || outlived.Name != who.Name || !outlived.Replaced:
		return errors.New("it has left, or an operator has removed it")
	case successor == nil || successor.State == Leaving:
		return errors.New("the proxy that replaced it has left too, or an operator has removed that")
	case successor.Addr != who.Addr:
		return fmt.Errorf("a proxy at another address, %s, has replaced it", successor.Addr)
	}
	return nil
}
