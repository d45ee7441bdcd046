package atlas

import "testing"

func TestAnAtlasThatWentOnReplacesNoneWithForgottenProxiesOrShelves(t *testing.T) {
	shared := &Atlas{Version: FirstReplicated + 5, Proxies: make([]Proxy, 3), Shelves: make([]Shelf, 3)}
	live := shared.Edit()
	live.Resume(1_800_000_000_000)
	changed, joined, shelved := shared.Edit(), shared.Edit(), shared.Edit()
	joined.Proxies = append(joined.Proxies, Proxy{})
	shelved.Shelves = append(shelved.Shelves, Shelf{})
	if live.Resumed.Forgot(shared) || !live.Resumed.Forgot(changed) || live.Resumed.Forgot(live.Edit()) {
		t.Error("it mistakes which versions were forgotten")
	}
	if live.Resumed.CheckReplaces(shared) != nil || live.Resumed.CheckReplaces(changed) != nil {
		t.Error("a proxy that could follow is stopped")
	}
	if live.Resumed.CheckReplaces(joined) == nil || live.Resumed.CheckReplaces(shelved) == nil {
		t.Error("numbers may get two meanings")
	}
}

func TestALeapIsOwedOnlyAfterTheTermHasLeapt(t *testing.T) {
	const leapt = 1_800_000_000
	a := &Atlas{Version: FirstReplicated + 5}
	for term, want := range map[uint64]bool{100: false, leapt: true, leapt + 2: true} {
		if _, owes := a.OwesLeap(term); owes != want {
			t.Errorf("in term %d a leap is owed: %v", term, owes)
		}
	}
	a = a.Edit()
	a.Resume(leapt * 1000)
	a.Entry.Term = leapt
	for term, want := range map[uint64]bool{leapt: false, leapt + 2: false, leapt + 60: true} {
		if _, owes := a.OwesLeap(term); owes != want {
			t.Errorf("in term %d another leap is owed: %v", term, owes)
		}
	}
}
