//go:build slow

package e2e

import (
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/dev"
)

// Two proxies hear only each other while an admin deploys, revokes a token and makes one. An island in one region is the control.
func TestAnIslandOfTwoRegionsActsOnNoOldAtlas(t *testing.T) {
	for _, fellow := range []string{"osaka-1", "seoul-2"} {
		t.Run(fellow, func(t *testing.T) {
			c := start(t, dev.Options{Regions: 3, Proxies: 2, Dir: t.TempDir(), FirstPort: firstTestPort()})
			admin, away := c.at("tokyo-1"), c.Process("osaka-2")
			deploy := func(says string) {
				_, err := admin.Deploy(within(t), "m", "def say(objects, args):\n    return "+says+"\n")
				check(t, err)
			}
			deploy("1")
			deploy("2")
			leaked, err := admin.CreateToken(within(t), client.TokenSpec{Name: "leaked", Scopes: []string{"write"}})
			check(t, err)
			check(t, c.Isolate(within(t), away, c.Process(fellow)))
			deploy("3")
			check(t, admin.RevokeToken(within(t), "leaked"))
			good, err := admin.CreateToken(within(t), client.TokenSpec{Name: "good", Scopes: []string{"read"}})
			check(t, err)

			if got := send(t, good.Secret, "GET", away.URL+"/v1/objects/prices@tokyo", ""); got.status == http.StatusUnauthorized {
				t.Errorf("a good token gets 401: %s", got.Detail)
			}
			c.terminal("tokyo-1", c.Token).types("procedures rollback m --timeout 20s --url "+away.URL+","+c.Process("tokyo-1").URL, 0, "with the source of version 2")

			var thieves sync.WaitGroup
			var written atomic.Int32
			end := time.Now().Add(3 * time.Second)
			for range 4 {
				thieves.Go(func() {
					for ; time.Now().Before(end); time.Sleep(5 * time.Millisecond) {
						if send(t, leaked.Secret, "PUT", away.URL+"/v1/objects/prices@tokyo", "1").status == http.StatusOK {
							written.Add(1)
						}
					}
				})
			}
			time.Sleep(500 * time.Millisecond)
			check(t, c.Heal(within(t), away, c.Process(fellow)))
			if thieves.Wait(); written.Load() > 0 {
				t.Errorf("%d writes succeeded that were sent after their token's revocation was answered", written.Load())
			}
		})
	}
}
