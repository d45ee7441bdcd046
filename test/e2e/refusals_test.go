package e2e

import (
	"fmt"
	"slices"
	"testing"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/dev"
)

func TestAnyProxyTellsWhatAnotherRefuses(t *testing.T) {
	t.Parallel()
	c := start(t, dev.Options{Regions: 3, Proxies: 1, NoDelays: true})
	refusing, asked := c.Processes()[0], c.Processes()[2]
	token, err := c.at(refusing.Name).CreateToken(within(t), client.TokenSpec{Name: "eager", Scopes: []string{"read"}, Rate: 1})
	check(t, err)
	admin := c.at(asked.Name)
	eventually(t, func() error {
		send(t, token.Secret, "GET", refusing.URL+"/v1/objects/a", "")
		status, err := admin.Status(within(t))
		if err != nil {
			return err
		}
		isEager := func(r client.Refusals) bool {
			return r.Reason == "caller" && r.Priority == client.Low && r.MostAt == refusing.Name
		}
		hasLoad := func(p client.ProxyStatus) bool { return p.Load > 0 }
		if !slices.ContainsFunc(status.Refusals, isEager) || !slices.ContainsFunc(status.Proxies, hasLoad) {
			return fmt.Errorf("the refusals are %+v, and the proxies %+v", status.Refusals, status.Proxies)
		}
		return nil
	})
	c.terminal(asked.Name, c.Token).types("status", 0, "REFUSED FOR")
}
