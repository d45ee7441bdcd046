package e2e

import (
	"bufio"
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/dev"
)

// The stream stays open throughout, as one of a crowd would, so its proxy keeps the state that the shelf loses.
func TestAWatchIsNotLiveWithAWriteThatConfirmedDisksHaveLost(t *testing.T) {
	t.Parallel()
	c := start(t, dev.Options{Regions: 3, Proxies: 2})
	const seat, other = "seat@osaka", "other@osaka"
	c.admin().types(`txn --via osaka-1 --cluster `+c.ManifestPath()+` --put seat@osaka="free" --put other@osaka=1`, 0, "")
	where, err := c.at("osaka-1").Where(within(t), seat)
	check(t, err)
	status, err := c.at("osaka-1").Status(within(t))
	check(t, err)
	voters := status.Shelves[slices.IndexFunc(status.Shelves, func(s client.ShelfStatus) bool { return s.Holder == where.Holder })].Voters
	outsider := c.Processes()[slices.IndexFunc(c.Processes(), func(p *dev.Process) bool { return !slices.Contains(voters, p.Name) })]
	eachVoter := func(do func(*dev.Process) error) {
		for _, name := range voters {
			check(t, do(c.Process(name)))
		}
	}
	eachVoter((*dev.Process).CopyData)
	_, err = c.at(where.Holder).Put(within(t), seat, "sold")
	check(t, err)

	ctx, endStream := context.WithCancel(within(t))
	defer endStream()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, outsider.URL+"/v1/watch?key="+seat+"&key="+other, nil)
	check(t, err)
	request.Header.Set("Authorization", "Bearer "+c.Token)
	response, err := http.DefaultClient.Do(request)
	check(t, err)
	defer response.Body.Close()
	var heard strings.Builder
	lines := bufio.NewScanner(response.Body)
	await := func(text string) {
		for !strings.Contains(heard.String(), text) {
			if !lines.Scan() {
				t.Fatalf("the stream ends without %s: %s", text, &heard)
			}
			heard.WriteString(lines.Text() + " ")
		}
	}
	await(`"sold"`)

	eachVoter(func(p *dev.Process) error { p.Pause(); return nil })
	heard.Reset()
	await(`stale data: {"key":"` + seat)
	heard.Reset()
	outsider.Pause() // or it would stop the shelf, as a witness
	eachVoter((*dev.Process).RollBack)
	eachVoter((*dev.Process).Start)
	eachVoter(func(p *dev.Process) error {
		eventually(t, func() error {
			if !endsWell(c.admin(), "confirm-disk "+p.Name+" --data "+p.Data) {
				return errors.New(p.Name + " has not confirmed its disk")
			}
			return nil
		})
		return nil
	})
	var present string
	eventually(t, func() (err error) {
		present, err = c.glance(t, where.Holder, seat)
		return err
	})
	outsider.Resume()
	for _, value := range []string{"2", "3"} {
		eventually(t, func() error { _, err := c.at(where.Holder).Put(within(t), other, value); return err })
		await(`"value":"` + value)
	}
	if present == `"free"` && strings.Contains(heard.String(), `live data: {"key":"`+seat) { // or else the outsider had become a voter
		t.Fatalf("the seat is free, and the stream is live with it sold: %s", &heard)
	}

	endStream()
	for e, err := range c.at(outsider.Name).Watch(within(t), seat) {
		if check(t, err); string(e.Value) == present {
			return
		}
	}
	t.Errorf("no new watch shows %s", present)
}
