package atlas

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/halden-market/fletch/internal/core/object"
)

func joining(n int) *JoinRequest {
	name := fmt.Sprint("proxy-", n)
	return &JoinRequest{Name: name, Region: fmt.Sprint("region-", n%7), PublicKey: []byte(name)}
}

// history makes versions that each change one thing. Many changes undo an earlier one.
func history(length int) []*Atlas {
	random := rand.New(rand.NewPCG(1, 2))
	first := Bootstrap(*joining(0), DefaultSettings(), []byte("authority"))
	first.Version = FirstReplicated
	versions := []*Atlas{first}
	for n := 1; n < length; n++ {
		a := versions[n-1].Edit()
		switch random.IntN(9) {
		case 0:
			_ = a.Do(Command{Join: joining(n)})
		case 1:
			a.Shelves = append(a.Shelves, Shelf{ID: object.ShelfID(len(a.Shelves) + 1)})
		case 2:
			a.Proxies[random.IntN(len(a.Proxies))].State ^= Down
		case 3:
			for i := range a.Shelves[:len(a.Shelves)/2] {
				a.Shelves[i].Stranded = !a.Shelves[i].Stranded
			}
		case 4:
			_ = a.Do(Command{Deploy: &Module{Name: "shop", Source: fmt.Sprint(n)}})
		case 5:
			_ = a.Do(Command{AddToken: &Token{Name: "token"}})
		case 6:
			_ = a.Do(Command{RevokeToken: "token"})
		case 7:
			a.Applied = []AppliedCommand{{RequestID: uint64(n)}}
		case 8:
			change := &AuthorityChange{Begin: 1}
			if next := a.NextAuthority(); next != nil {
				change = &AuthorityChange{Cancel: next.Began}
			}
			_ = a.Do(Command{Authority: change})
		}
		a.Stamp(versions[n-1])
		versions = append(versions, a)
	}
	return versions
}

func encoded(u Update) []byte {
	data, _ := u.MarshalMsg(nil)
	return data
}

func TestADeltaRebuildsTheAtlasFromEveryVersionSinceItsBase(t *testing.T) {
	versions := history(50)
	for i, target := range versions {
		for _, base := range versions[:i] {
			var delta Delta
			if _, err := delta.UnmarshalMsg(encoded(target.Since(base.Version))); err != nil {
				t.Fatal(err)
			}
			for _, held := range versions {
				fits := base.Version <= held.Version && held.Version < target.Version
				if got := held.Apply(&delta); fits != (got != nil) || fits && !bytes.Equal(encoded(got), encoded(target)) {
					t.Fatalf("the delta from %d to %d turned version %d into %+v", base.Version, target.Version, held.Version, got)
				}
			}
		}
	}
}

func TestADeltaHasOnlyWhatChanged(t *testing.T) {
	versions := history(1000)
	last := versions[len(versions)-1]
	next := last.Edit()
	next.Proxies[3].State = Leaving
	next.Stamp(last)
	if delta := next.Since(last.Version); delta.Records() != 1 || len(encoded(delta)) > len(encoded(next))/10 {
		t.Errorf("it has %d records in %d bytes", delta.Records(), len(encoded(delta)))
	}
}

func TestAnAtlasFromAnotherHistoryGetsNoDelta(t *testing.T) {
	a := history(3)[2]
	if _, whole := a.Since(FirstReplicated - 1).(*Atlas); !whole {
		t.Error("a version that one proxy made alone got a delta")
	}
	recovered := a.Edit()
	recovered.Version = a.Version.NextGeneration()
	if _, whole := recovered.Since(a.Version).(*Atlas); !whole {
		t.Error("a version from before a recovery got a delta")
	}
}
