package e2e

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/dev"
)

var otherClients = flag.Bool("other-clients", false, "play the scenarios with the TypeScript client, which must be built, and the Python one")

// scenario is one entry of clients/scenarios.json: a single operation in bad surroundings.
type scenario struct {
	Name      string `json:"name"`
	Proxies   string `json:"proxies"` // the kind of each URL, as for surroundings.offer
	LinkRate  int    `json:"link_kB_per_s"`
	LinkQueue int    `json:"link_queue_kB"`
	Timeout   int    `json:"timeout_s"`
	Hedge     int    `json:"hedge_after_s"`
	Warm      bool   `json:"warm"` // the client makes a write before the trouble begins
	Do        string `json:"do"`   // put, get, or watch until there is a state
	Size      int    `json:"kB"`
	// Ends is the outcome, unless that is success. MostCopies, unless 0, is how often the value may cross the link.
	Ends       string `json:"ends"`
	MostCopies int    `json:"most_copies"`
	// MostConnections, unless 0, is how many the client may make.
	MostConnections int `json:"most_connections"`
}

// scenarioOrder is what a player is told.
type scenarioOrder struct {
	scenario
	URLs   []string `json:"urls"`
	Token  string   `json:"token"`
	Key    string   `json:"key"`
	Value  string   `json:"value"`
	caFile string
}

// player has one client obey an order. It calls ready just before the operation, and returns its outcome.
type player func(t *testing.T, o scenarioOrder, ready func()) string

func playInGo(t *testing.T, o scenarioOrder, ready func()) string {
	c, err := client.New(client.Config{
		URLs: o.URLs, Token: o.Token, CAFile: o.caFile, Timeout: time.Duration(o.Timeout) * time.Second, HedgeAfter: time.Duration(o.Hedge) * time.Second,
	})
	check(t, err)
	defer c.Close()
	if o.Warm {
		_, err = c.Put(within(t), o.Key+"-warm", 1)
		check(t, err)
	}
	ready()
	switch o.Do {
	case "put":
		_, err = c.Put(t.Context(), o.Key, o.Value)
	case "watch":
		return awaitState(t, c, o)
	default:
		err = expectValue(t, c, o)
	}
	if err != nil {
		return string(client.OutcomeOf(err))
	}
	return "success"
}

func awaitState(t *testing.T, c *client.Client, o scenarioOrder) string {
	ctx, cancel := context.WithTimeout(t.Context(), time.Duration(o.Timeout)*time.Second)
	defer cancel()
	for e, err := range c.Watch(ctx, o.Key) {
		check(t, err)
		if string(e.Value) == strconv.Quote(o.Value) {
			return "success"
		}
	}
	return "no state"
}

func expectValue(t *testing.T, c *client.Client, o scenarioOrder) error {
	got, err := c.Get(t.Context(), o.Key)
	if err == nil && string(got.Value) != strconv.Quote(o.Value) {
		t.Errorf("%s is %.40s", o.Key, got.Value)
	}
	return err
}

// playIn runs a program, which reads the order, prints a line when it is ready, reads one, and prints the outcome.
func playIn(folder string, argv ...string) player {
	return func(t *testing.T, o scenarioOrder, ready func()) string {
		program := exec.CommandContext(t.Context(), argv[0], argv[1:]...)
		program.Dir, program.Stderr = folder, os.Stderr
		program.Env = append(os.Environ(), "NODE_EXTRA_CA_CERTS="+o.caFile, "SSL_CERT_FILE="+o.caFile)
		in, inErr := program.StdinPipe()
		out, outErr := program.StdoutPipe()
		check(t, errors.Join(inErr, outErr, program.Start()))
		t.Cleanup(func() { _ = program.Wait() })
		lines := bufio.NewScanner(out)
		check(t, json.NewEncoder(in).Encode(o))
		lines.Scan()
		ready()
		fmt.Fprintln(in)
		lines.Scan()
		return lines.Text()
	}
}

// playScenarios plays all side by side, once all their clients are ready.
func playScenarios(t *testing.T, play player) {
	var all []scenario
	text, err := os.ReadFile("../../clients/scenarios.json")
	check(t, errors.Join(err, json.Unmarshal(text, &all)))
	c := start(t, dev.Options{Regions: 3, Proxies: 1, NoDelays: true, TLS: true})
	var unready, playing sync.WaitGroup
	unready.Add(len(all))
	for i, s := range all {
		playing.Go(func() {
			isReady := sync.OnceFunc(unready.Done)
			defer isReady()
			t.Run(s.Name, func(t *testing.T) { s.play(t, c, fmt.Sprint("k", i), play, func() { isReady(); unready.Wait() }) })
		})
	}
	playing.Wait()
}

func (s scenario) play(t *testing.T, c *cluster, key string, play player, ready func()) {
	s.Timeout, s.Hedge = cmp.Or(s.Timeout, 30), cmp.Or(s.Hedge, 1)
	proxy := c.Process("osaka-1")
	o := scenarioOrder{scenario: s, Token: c.Token, Key: key, Value: strings.Repeat("x", 1000*s.Size), caFile: filepath.Join(proxy.Data, "ca.pem")}
	network := &surroundings{proxy: strings.TrimPrefix(proxy.URL, "https://")}
	for _, link := range []*sharedLink{&network.up, &network.down} {
		link.bytesPerSecond, link.queue = 1000*s.LinkRate, 1000*s.LinkQueue
	}
	for kind := range strings.FieldsSeq(s.Proxies) {
		o.URLs = append(o.URLs, "https://"+network.offer(t, kind))
	}
	direct, err := client.New(client.Config{URLs: []string{proxy.URL}, Token: c.Token, CAFile: o.caFile})
	check(t, err)
	defer direct.Close()
	if s.Do != "put" {
		_, err := direct.Put(t.Context(), key, o.Value)
		check(t, err)
	}

	var began time.Time
	ended := play(t, o, func() {
		ready()
		began = time.Now()
		network.trouble.Store(true)
	})
	crossed := int(network.up.carried.Load()+network.down.carried.Load()) / 1000
	t.Logf("%s after %.1f s, in which %d kB crossed the link", ended, time.Since(began).Seconds(), crossed)
	if want := cmp.Or(s.Ends, "success"); ended != want {
		t.Fatalf("it should have ended as %s", want)
	}
	const overhead = 40 // kB, for handshakes and probes
	if s.MostCopies > 0 && crossed > s.MostCopies*s.Size+overhead {
		t.Error("there were too many copies")
	}
	if made := int(network.connections.Load()); s.MostConnections > 0 && made > s.MostConnections {
		t.Errorf("it made %d connections", made)
	}
	if ended == "success" {
		check(t, expectValue(t, direct, o))
	}
}

func TestTheGoClientPlaysTheScenarios(t *testing.T) {
	t.Parallel()
	playScenarios(t, playInGo)
}

func TestTheOtherClientsPlayTheScenarios(t *testing.T) {
	if !*otherClients {
		t.Skip("`make clients` runs this")
	}
	t.Run("TypeScript", func(t *testing.T) {
		playScenarios(t, playIn("../../clients/typescript", "node", "dist/test/player.js"))
	})
	t.Run("Python", func(t *testing.T) {
		playScenarios(t, playIn("../../clients/python", "python3", "-B", "-m", "tests.player"))
	})
}
