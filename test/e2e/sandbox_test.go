package e2e

import (
	"context"
	"testing"
	"time"

	"github.com/halden-market/fletch/client"
)

const unboundedSource = `
def last_words(objects, args):
    objects[0].value = args["text"].rsplit(None, args["count"])[1:]

def last_words_later(objects, args, ctx):
    ctx.later(1, "words.last_words", write = [objects[0].key], args = args)

def order(objects, args):
    keys = [[], [], []]
    def key(i):
        if i == 2:
            v, w = [], []
            for _ in range(8):
                v, w = [v] * 100, [w] * 100
            keys[0].append(v)
            keys[1].append(w)
        return keys[i]
    return sorted([0, 1, 2], key = key)
`

var tooManyWords = map[string]any{"text": "a b c", "count": 99999999999}

// startWithWords has an object in each region that no call of the tests names. Its client knows all proxies.
func startWithWords(t *testing.T) (*cluster, *client.Client) {
	c := startSmall(t, 3, 3)
	all := connect(t, client.Config{URLs: c.URLsFrom("osaka"), Token: c.Token})
	_, err := all.Deploy(within(t), "words", unboundedSource)
	check(t, err)
	for _, key := range []string{"note@osaka", "bystander@osaka", "bystander@tokyo", "bystander@seoul"} {
		_, err := all.Put(within(t), key, 1)
		check(t, err)
	}
	c.settle()
	return c, all
}

func deadProxies(c *cluster) (names []string) {
	for _, p := range c.Processes() {
		if !p.Running() {
			names = append(names, p.Name)
		}
	}
	return names
}

func expectBystandersServed(t *testing.T, all *client.Client) {
	t.Helper()
	for _, key := range []string{"note@osaka", "bystander@osaka", "bystander@tokyo", "bystander@seoul"} {
		ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
		if _, err := all.Get(ctx, key); err != nil {
			t.Errorf("%s cannot be read: %v", key, err)
		}
		cancel()
	}
}

func TestNoArgumentOfACallKillsAProxy(t *testing.T) {
	c, all := startWithWords(t)
	_, err := all.Call(t.Context(), "words.last_words", client.Call{Write: []string{"note@osaka"}, Args: tooManyWords})
	t.Logf("the call: %v", err)
	if dead := deadProxies(c); len(dead) > 0 {
		t.Errorf("one call has killed %d of %d proxies: %v", len(dead), len(c.Processes()), dead)
	}
	expectBystandersServed(t, all)
}

func TestNoDeployKillsAProxy(t *testing.T) {
	c, all := startWithWords(t)
	_, err := all.Deploy(t.Context(), "top", "WORDS = 'a b'.rsplit(None, 99999999999)\ndef f(objects, args):\n    pass\n")
	t.Logf("the deploy: %v", err)
	if dead := deadProxies(c); len(dead) > 0 {
		t.Errorf("one deploy has killed %d of %d proxies", len(dead), len(c.Processes()))
	}
}

// The dead are started again, as systemd or Kubernetes would do. No client sends anything meanwhile.
func TestNoFollowUpKillsProxiesForEver(t *testing.T) {
	c, all := startWithWords(t)
	_, err := all.Call(t.Context(), "words.last_words_later", client.Call{Write: []string{"note@osaka"}, Args: tooManyWords})
	check(t, err)
	var deaths []time.Duration
	for began := time.Now(); time.Since(began) < time.Minute; time.Sleep(time.Second) {
		for _, name := range deadProxies(c) {
			deaths = append(deaths, time.Since(began).Round(time.Second))
			check(t, c.Process(name).Start())
		}
		if len(deaths) == 0 && time.Since(began) > 10*time.Second {
			break
		}
	}
	if len(deaths) > 0 {
		t.Errorf("one follow-up has killed proxies %d times in a minute, after %v", len(deaths), deaths)
	}
}

func TestNoSortKeepsAProxyForEver(t *testing.T) {
	c, all := startWithWords(t)
	t.Cleanup(func() { // a proxy that hangs does not stop when it is asked to
		for _, p := range c.Processes() {
			p.Kill()
		}
	})
	_, err := all.Call(t.Context(), "words.order", client.Call{Write: []string{"note@osaka"}})
	if err != nil && !client.IsFaulty(err) {
		t.Errorf("the call should end at a limit, and ended with %v", err)
	}
	expectBystandersServed(t, all)
	if status, err := all.Status(within(t)); err == nil {
		for _, p := range status.Proxies {
			if !p.Up {
				t.Errorf("%s is no longer up", p.Name)
			}
		}
	}
}
