package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/halden-market/fletch/internal/cli/place"
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/shell/erasure"
	"github.com/halden-market/fletch/internal/shell/pki"
	"github.com/halden-market/fletch/internal/shell/server"
)

func init() { commands = append(commands, newInit) }

// initResult is what fletch init tells, once.
type initResult struct {
	Name       string `json:"name"`
	Data       string `json:"data"`
	URL        string `json:"url"`
	PeerAddr   string `json:"peer_addr"`
	Authority  string `json:"ca_file"`
	AdminToken string `json:"admin_token,omitempty"`
	JoinToken  string `json:"join_token,omitempty"`
}

func newInit() *cobra.Command {
	var (
		o        serveOptions
		settings = atlas.DefaultSettings()
		joinFor  time.Duration
		asJSON   bool
		noTokens bool
	)
	cmd := &cobra.Command{
		Use:     "init",
		GroupID: groupRun,
		Short:   "Create a cluster and its certificate authority",
		Long: `Create a cluster: prepare its first proxy's data folder, and print the admin token and
a join token. Run it once, on one machine. Then start that proxy, and send it fletch
confirm-disk. The cluster takes writes as soon as it has proxies in three regions.`,
		Example: `  fletch init --name osaka-1 --region osaka --advertise-addr osaka-1.example.net:7200`,
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if _, err := fillFlags(cmd.Flags(), newServe().Flags()); err != nil {
				return err
			}
			f, err := initCluster(&o.Config, settings, joinFor)
			if err != nil {
				return err
			}
			if noTokens {
				f.AdminToken, f.JoinToken = "", ""
			}
			if asJSON {
				return json.NewEncoder(cmd.OutOrStdout()).Encode(f)
			}
			return f.explain(cmd.OutOrStdout(), o.PlainHTTP, erasure.LeastWithin(settings.Receipts))
		},
	}
	o.addProxyFlags(cmd.Flags())
	addSettingsFlags(cmd.Flags(), &settings)
	cmd.Flags().DurationVar(&joinFor, "join-token-ttl", 24*time.Hour, "how long the join token lasts")
	cmd.Flags().BoolVar(&noTokens, "no-tokens", false, "print no token, for where the output is logged; fletch token recover then makes one")
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return cmd
}

func initCluster(config *server.Config, settings atlas.Settings, joinFor time.Duration) (*initResult, error) {
	if joinFor <= 0 {
		return nil, fmt.Errorf("--join-token-ttl must be positive, not %v", joinFor)
	}
	if err := cmp.Or(place.Local("--data", config.Dir), config.Check()); err != nil {
		return nil, err
	}
	who, err := config.JoinRequest()
	if err != nil {
		return nil, err
	}
	bootstrapConfig, err := server.NewBootstrapConfig(settings, joinFor)
	if err != nil {
		return nil, err
	}
	return &initResult{
		Name: who.Name, Data: config.Dir, URL: who.URL, PeerAddr: who.Addr, Authority: filepath.Join(config.Dir, pki.TrustFileName),
		AdminToken: bootstrapConfig.AdminToken, JoinToken: bootstrapConfig.JoinToken,
	}, server.Bootstrap(config.Dir, who, bootstrapConfig)
}

func (f *initResult) explain(w io.Writer, plain bool, eraseWithin time.Duration) error {
	more := ""
	if plain {
		more = " --plain-http"
	}
	if eraseWithin > erasure.DefaultWithin {
		more += fmt.Sprint(" --erase-within ", eraseWithin)
	}
	tokens := "Its tokens are shown only now."
	if f.AdminToken == "" {
		tokens = "Once it runs, get tokens with `fletch token recover` and `fletch join-token`."
	}
	_, err := fmt.Fprintf(w, `Created a cluster in %[1]s. %[9]s

Start this proxy:
  fletch serve --data %[1]s%[7]s

Once it runs, tell it that no copy of its folder has run before. It admits nobody until then:
  fletch confirm-disk %[8]s --data %[1]s

Join others to it, in at least three regions:
  fletch serve --name NAME --region REGION%[7]s --join %[2]s \
    --join-token %[3]s

Use it:
  export FLETCH_URL=%[4]s FLETCH_CA=%[5]s
  export FLETCH_TOKEN=%[6]s
  fletch status
`, f.Data, f.PeerAddr, cmp.Or(f.JoinToken, "JOIN_TOKEN"), f.URL, f.Authority, cmp.Or(f.AdminToken, "ADMIN_TOKEN"), more, f.Name, tokens)
	return err
}

// addSettingsFlags adds what is chosen once, when a cluster is created.
func addSettingsFlags(flags *pflag.FlagSet, s *atlas.Settings) {
	// atlas.Pull and atlas.Settings say what the other choices gain, and when to make them.
	flags.Var(choice[atlas.Placement]{&s.Placement, map[string]atlas.Placement{"adaptive": atlas.Adaptive, "pull": atlas.Pull}},
		"placement", "whether operations visit busy objects, or always pull them")
	flags.IntVar(&s.Replicas, "replicas", s.Replicas, "voters for each shelf: 3, 5 or 7")
	flags.BoolVar(&s.FarVoter, "far-voter", s.FarVoter, "put one voter of each shelf far away: faster operations between regions, but slower commits after a region is lost")
	flags.DurationVar(&s.Receipts, "receipts", s.Receipts, "how long a retry gets its first outcome again")
	flags.DurationVar(&s.ReplaceAfter, "replace-after", s.ReplaceAfter, "how long a proxy may be silent before its replicas are rebuilt elsewhere; those that a neighbour can take go up to 9s sooner")
	flags.DurationVar(&s.RetireAfter, "retire-after", s.RetireAfter, "how long the shelf of a proxy that is silent or has left waits for a new proxy, before its objects move to another shelf")
}

// choice is a flag with one of a few named values.
type choice[T comparable] struct {
	value *T
	names map[string]T
}

func (c choice[T]) Type() string { return strings.Join(slices.Sorted(maps.Keys(c.names)), "|") }

func (c choice[T]) Set(name string) error {
	value, known := c.names[name]
	if !known {
		return fmt.Errorf("choose from %s", c.Type())
	}
	*c.value = value
	return nil
}

func (c choice[T]) String() string {
	for name, value := range c.names {
		if value == *c.value {
			return name
		}
	}
	return ""
}
