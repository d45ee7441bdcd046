package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/dev"
	"github.com/halden-market/fletch/internal/shell/plaintext"
)

// remote is how a command reaches a cluster: by its flags, else by the
// environment, else by the cluster.json of fletch dev.
type remote struct {
	urls, tokenFile, caFile string
	manifest, proxy         string
	timeout                 time.Duration
	// reached has the URLs of the client that connect has made.
	reached []string
}

// action is the work of a command that talks to a cluster.
type action func(ctx context.Context, c *client.Client, out *printer, args []string) error

// withCluster gives a command its connection's flags, --json, and its action.
func withCluster(cmd *cobra.Command, run action) *remote {
	r, out := &remote{}, newPrinter(cmd)
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.StringVar(&r.urls, "url", "", "the `URLs` of proxies, nearest first, with commas between (default $FLETCH_URL)")
	flags.StringVar(&r.tokenFile, "token-file", "", "a `file` with the token (default: the token in $FLETCH_TOKEN)")
	flags.StringVar(&r.caFile, "ca", "", "a `file` with the cluster's certificate authority (default $FLETCH_CA)")
	flags.StringVar(&r.manifest, "cluster", "", "the cluster.json `file` of fletch dev (default, without a URL: .fletch/cluster.json)")
	flags.StringVar(&r.proxy, "via", "", "the `name` of the one proxy in cluster.json to ask")
	flags.DurationVar(&r.timeout, "timeout", 10*time.Second, "how long to keep trying")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		c, err := r.connect()
		if err != nil {
			return err
		}
		defer c.Close()
		return out.failure(run(cmd.Context(), c, out, args))
	}
	return r
}

func (r *remote) connect() (*client.Client, error) {
	config := client.Config{Token: os.Getenv("FLETCH_TOKEN"), CAFile: r.trustFile(), Timeout: r.timeout, Operator: true}
	if urls := r.givenURLs(); urls != "" {
		config.URLs = strings.Split(urls, ",")
	} else if r.urls != "" {
		return nil, errors.New("--url goes with neither --cluster nor --via")
	} else if err := r.readManifest(&config); err != nil {
		return nil, err
	}
	r.reached = config.URLs
	if r.tokenFile != "" {
		token, err := plaintext.ReadValue(r.tokenFile)
		if err != nil {
			return nil, err
		}
		if token == "" {
			return nil, fmt.Errorf("%s has no token: it is empty", r.tokenFile)
		}
		config.Token = token
	}
	if config.Token == "" {
		return nil, hinted(errors.New("no token"), "set FLETCH_TOKEN, or give --token-file")
	}
	return client.New(config)
}

// givenURLs is empty if the proxies are to be found in a manifest.
func (r *remote) givenURLs() string {
	if r.manifest != "" || r.proxy != "" {
		return ""
	}
	return cmp.Or(r.urls, os.Getenv("FLETCH_URL"))
}

func (r *remote) readManifest(config *client.Config) error {
	path := cmp.Or(r.manifest, ".fletch/cluster.json")
	text, err := plaintext.ReadFile(path)
	if err != nil {
		return hinted(fmt.Errorf("no cluster to talk to: %w", err), "start one with `fletch dev`, or set FLETCH_URL and FLETCH_TOKEN")
	}
	var manifest dev.Manifest
	if err := json.Unmarshal(text, &manifest); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	config.Token = cmp.Or(config.Token, manifest.Token)
	for _, p := range manifest.Proxies {
		if r.proxy == "" || r.proxy == p.Name {
			config.URLs = append(config.URLs, p.URL)
		}
	}
	if len(config.URLs) == 0 {
		return fmt.Errorf("%s has no proxy %q", path, r.proxy)
	}
	return nil
}

// spell adds the flags with which a command of an outage reaches the cluster as this one has. It goes
// to the proxy that its --url names, and otherwise to the one that answered. One with --data needs none.
func (r *remote) spell(command string, s *client.Status) string {
	if strings.Contains(command, " --data ") {
		return command
	}
	command, url, addressed := strings.Cut(command, " --url ")
	i := slices.IndexFunc(s.Proxies, func(p client.ProxyStatus) bool {
		return addressed && p.URL == url && p.Up || !addressed && p.Name == s.Proxy
	})
	var via string
	switch byManifest := r.givenURLs() == ""; {
	case byManifest && i >= 0:
		url, via = "", s.Proxies[i].Name
	case !addressed:
		url = r.urls
	}
	for _, flag := range [][2]string{{"url", url}, {"cluster", r.manifest}, {"via", via}, {"token-file", r.tokenFile}, {"ca", r.caFile}} {
		if flag[1] != "" {
			command += " --" + flag[0] + " " + flag[1]
		}
	}
	return command
}

func (r *remote) trustFile() string { return cmp.Or(r.caFile, os.Getenv("FLETCH_CA")) }

// suggester asks a cluster what a word that has been begun might be.
type suggester func(ctx context.Context, c *client.Client, begun string) []string

// completeFirst completes a command's first argument from the cluster.
func (r *remote) completeFirst(suggest suggester) cobra.CompletionFunc {
	return func(cmd *cobra.Command, args []string, begun string) ([]string, cobra.ShellCompDirective) {
		c, err := r.connect()
		if err != nil || len(args) > 0 {
			return nil, cobra.ShellCompDirectiveNoFileComp
		}
		defer c.Close()
		ctx, cancel := context.WithTimeout(cmd.Context(), 3*time.Second)
		defer cancel()
		other := func(word string) bool { return !strings.HasPrefix(word, begun) }
		return slices.DeleteFunc(suggest(ctx, c, begun), other), cobra.ShellCompDirectiveNoFileComp
	}
}

func suggestKeys(ctx context.Context, c *client.Client, begun string) []string {
	page, _ := c.List(ctx, begun, "", 100)
	return page.Keys
}

func suggestProxies(ctx context.Context, c *client.Client, _ string) (names []string) {
	status, _ := c.Status(ctx)
	for _, p := range status.Proxies {
		names = append(names, p.Name)
	}
	return names
}

func suggestRegions(ctx context.Context, c *client.Client, _ string) (names []string) {
	status, _ := c.Status(ctx)
	for _, r := range status.Regions {
		names = append(names, r.Name)
	}
	return names
}
