package atlas

import "testing"

func TestAnAtlasThatWentOnReplacesNoneWithForgottenProxiesOrShelves(t *testing.T) {
	shared := &Atlas{Version: FirstReplicated + 5, Proxies: make([]Proxy, 3), Shelves: make([]Shelf, 3)}
	live := shared.Edit()
	live.Resume(1_800_000_000_000)
	changed, joined, shelved := shared.Edit(), shared.Edit(), shared.Edit()
	joined.Proxies = append(joined.Proxies, Proxy{})
	shelved.Shelves = append(shelved.Shelves, Shelf{})
	if live.Forgot(shared) || !live.Forgot(changed) || live.Forgot(live.Edit()) {
		t.Error("it mistakes which versions were forgotten")
	}
	if live.CheckReplaces(shared) != nil || live.CheckReplaces(changed) != nil {
		t.Error("a proxy that could follow is stopped")
	}
	if live.CheckReplaces(joined) == nil || live.CheckReplaces(shelved) == nil {
		t.Error("numbers may get two meanings")
	}
}
