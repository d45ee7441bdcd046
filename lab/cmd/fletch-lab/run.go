package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/dev"
	"github.com/halden-market/fletch/internal/dev/issuer"
	"github.com/halden-market/fletch/internal/dev/loopback"
	"github.com/halden-market/fletch/lab/agent"
	"github.com/halden-market/fletch/lab/crowd"
	"github.com/halden-market/fletch/lab/fleet"
	"github.com/halden-market/fletch/lab/load"
	"github.com/halden-market/fletch/lab/report"
	"github.com/halden-market/fletch/lab/runner"
	"github.com/halden-market/fletch/lab/workload"
)

func init() {
	var flags runFlags
	var generators int
	command := &cobra.Command{
		Use:   "run WORKLOAD.json",
		Short: "Play a workload against a cluster on this machine, and check every answer",
		Long: `Run starts a cluster of real proxies, loads the workload's objects, plays its
phases and faults through the public API, reads everything back and checks the
whole history. It exits with 0 only if every promise held. See lab/README.md.`,
		Example: `  fletch-lab run workloads/peak.json --regions 10 --proxies 4 --scale 0.1 --report peak.json
  fletch-lab run workloads/hot-block.json --regions 10 --proxies 4 --scale 0.1 --profile holder-of-event:19960`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			return runHere(command, args[0], &flags, generators)
		},
	}
	flags.add(command, false)
	command.Flags().IntVar(&generators, "generators", 0, "processes that play the shoppers (default as many as their connections need)")
	root.AddCommand(command, &cobra.Command{
		Use: "generator FOLDER", Short: "Be one of the generators of a run on this machine", Hidden: true, Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			return agent.ServeParent(command.Context(), args[0], command.OutOrStdout())
		},
	}, &cobra.Command{
		Use: agent.IdlersCommand, Short: "Be the idle shoppers of one proxy", Hidden: true,
		RunE: func(command *cobra.Command, _ []string) error {
			return crowd.Idle(command.Context(), command.InOrStdin(), command.OutOrStdout())
		},
	})
}

func runHere(command *cobra.Command, path string, flags *runFlags, generators int) error {
	config, err := flags.config(command, path)
	if err != nil {
		return err
	}
	return flags.here(command, config, generators, func(config runner.Config) error { return flags.execute(command, config) })
}

// here gives a run this machine, with so many generators for its shoppers, or with 0 as many as it needs.
func (f *runFlags) here(command *cobra.Command, config runner.Config, generators int, run func(runner.Config) error) (err error) {
	if most := f.regions * f.proxies; generators < 0 || generators > most {
		return fmt.Errorf("there can be 1 to %d generators, one for each proxy", most)
	}
	var ports loopback.Ports
	defer ports.Release()
	f.agent.Shared = true
	here := agent.New(f.agent)
	defer func() { closeAgent(command, here, err != nil && command.Context().Err() == nil) }()
	config.Machines = []*fleet.Machine{{Link: here.Link(), Host: "127.0.0.1", Port: ports.Take}}
	config.Generators = []*agent.Link{here.Link()}

	self, err := os.Executable()
	if err != nil {
		return err
	}
	shopping, watching := agent.GeneratorsFor(config.Layout)
	config.WatcherGenerators = watching
	for range cmp.Or(generators, shopping) + watching - 1 {
		child, err := agent.StartChild(self, "generator", f.agent.Dir)
		if err != nil {
			return err
		}
		defer child.Close()
		config.Generators = append(config.Generators, child.Link)
	}
	return run(config)
}

func closeAgent(command *cobra.Command, s *agent.Agent, failed bool) {
	if dir := s.Close(failed); dir != "" {
		command.PrintErrln("the logs and the history are in", dir)
	}
}

// mostIdle leaves some of 20,000 open files to the rest of a proxy's clients.
const mostIdle = 16_000

const directUsage = "send operations straight to the holders that answers have named, as a service can"

const callersUsage = "shoppers; rude ones, who ignore Retry-After; or loyal ones, who send no copy while their proxy shows life"

// runFlags describe a run, on one machine or on many.
type runFlags struct {
	regions, proxies int
	adjust           workload.Adjustment
	watchers         int
	placement        string
	settings         atlas.Settings
	hotFirst, direct bool
	shoppers, idle   int
	jwt              string
	callers          load.Callers
	shop             shopFlags
	tls, noDelays    bool
	traceShare       float64
	http2            bool
	waitLimit        time.Duration
	report           string
	profile          runner.Profile
	backupAt         time.Duration
	restoreInto      string
	feed             runner.Feed
	agent            agent.Config
}

func (f *runFlags) add(command *cobra.Command, tls bool) {
	f.settings = atlas.DefaultSettings()
	f.agent.Tune = true
	set := command.Flags()
	set.SortFlags = false
	set.IntVar(&f.regions, "regions", 40, "number of regions, from the start of world.json")
	set.IntVar(&f.proxies, "proxies", 10, "proxies in each region")
	addAdjustment(set, &f.adjust)
	set.IntVar(&f.watchers, "watchers", 0, "give each phase's first sale so many watchers")
	set.StringVar(&f.report, "report", "", "write the report to this JSON `file`")
	// For what these switches gain and why they are off, see atlas.Pull and atlas.Settings, and
	// workload.Layout for --hot-first and --direct.
	set.StringVar(&f.placement, "placement", "adaptive", "adaptive or pull")
	set.IntVar(&f.settings.Replicas, "replicas", f.settings.Replicas, "voters per shelf")
	set.DurationVar(&f.settings.Receipts, "receipts", f.settings.Receipts, "how long receipts are kept")
	set.BoolVar(&f.hotFirst, "hot-first", false, "name the seat block first, so that it carries the receipts")
	set.BoolVar(&f.direct, "direct", false, directUsage)
	set.IntVar(&f.shoppers, "shoppers", 0, "have this many carts, each with a shopper who has her own JWT")
	set.IntVar(&f.idle, "idle", 0, "keep so many more shoppers connected to each proxy, each with her own TLS connection and JWT")
	set.StringVar(&f.jwt, "jwt", "", "the `algorithm` of shoppers' JWTs: ES256, RS256, EdDSA or none (default ES256; none with --shop plain, --direct or --hot-first)")
	set.Var(&f.callers, "callers", callersUsage)
	f.shop.add(set)
	set.BoolVar(&f.tls, "tls", tls, "use TLS between shoppers and proxies too")
	set.BoolVar(&f.http2, "http2", false, "let shoppers share connections of HTTP/2, as behind a balancer")
	set.BoolVar(&f.noDelays, "no-delays", false, "add none of the world's delays, for a network that has its own")
	set.Float64Var(&f.traceShare, "trace-share", 0, "trace this share of requests, up to 100 a second at each proxy; see the command time")
	set.StringVar(&f.profile.Proxy, "profile", "", "profile this `proxy` (a name, root or holder-of-event:E), into files beside the report")
	set.IntVar(&f.profile.Phase, "profile-phase", 0, "the phase to profile, from 1 (default the last)")
	set.DurationVar(&f.backupAt, "backup-at", 0, "take a backup so long into the play, and check it against the history and the books")
	set.StringVar(&f.restoreInto, "restore-into", "", "restore that backup into a cluster of this `shape`, like 3x2, on the runner's machine")
	set.BoolVar(&f.feed.Consumer, "feed", false, "read a change feed of all keys during the play, report its lag, and check it against the history")
	set.StringVar(&f.feed.Postgres, "feed-to", "", "follow such a feed into the empty PostgreSQL database at this `URL`, kill the follower at random, and compare its table with a backup; needs --fletch, --shop plain and no --tls")
	set.DurationVar(&f.waitLimit, "wait-limit", 5*time.Minute, "how long to wait for machines to appear, and for the cluster to settle")
	set.StringVar(&f.agent.Binary, "fletch", "", "the fletch `program` (default the one beside this program, or in PATH)")
	set.StringVar(&f.agent.Dir, "dir", "", "make the run's folder in this one (default the temporary folder)")
	set.BoolVar(&f.agent.Keep, "keep", false, "leave the run's folder behind, with data, logs and history")
}

// config lacks only the machines.
func (f *runFlags) config(command *cobra.Command, path string) (config runner.Config, err error) {
	layout, err := f.layout(path)
	if err != nil {
		return config, err
	}
	return f.configOf(command, layout)
}

func (f *runFlags) configOf(command *cobra.Command, layout *workload.Layout) (config runner.Config, err error) {
	bundle, err := f.bundle()
	if err != nil {
		return config, err
	}
	key, err := f.issuerKey(layout)
	if err != nil {
		return config, err
	}
	layout.Idle = f.idle
	if f.idle < 0 || f.idle > mostIdle || f.idle > 0 && (!f.tls || key == nil) {
		return config, fmt.Errorf("--idle may be up to %d, and needs --tls and shoppers with JWTs", mostIdle)
	}
	backup, err := f.backup(layout)
	if err != nil {
		return config, err
	}
	if f.feed.Program = f.agent.Binary; f.feed.Postgres != "" && (f.feed.Program == "" || f.tls || !layout.Plain) {
		return config, errors.New("--feed-to needs --fletch and --shop plain, in which nothing expires, and does not go with --tls")
	}
	f.profile.Files = strings.TrimSuffix(cmp.Or(f.report, "profile"), ".json")
	return runner.Config{
		Layout: layout, Access: agent.Access{Bundle: *bundle, TLS: f.tls}, NoDelays: f.noDelays, HTTP2: f.http2, TraceShare: f.traceShare, Issuer: key, OtherProgram: f.agent.Binary != "",
		Rules: load.Rules{Callers: f.callers}, WaitLimit: f.waitLimit, Profile: f.profile, Backup: backup, Feed: f.feed, Progress: command.ErrOrStderr(),
	}, nil
}

func (f *runFlags) backup(layout *workload.Layout) (runner.Backup, error) {
	b := runner.Backup{At: f.backupAt, Dir: f.agent.Dir, Into: dev.Options{Binary: f.agent.Binary}}
	if b.At < 0 || b.At >= layout.Length() {
		return b, fmt.Errorf("--backup-at must be within the play's %v", layout.Length())
	}
	if f.restoreInto == "" {
		return b, nil
	}
	if _, err := fmt.Sscanf(f.restoreInto, "%dx%d", &b.Into.Regions, &b.Into.Proxies); err != nil || b.At == 0 {
		return b, errors.New("--restore-into goes with --backup-at, and is like 3x2: regions, and proxies in each")
	}
	return b, nil
}

// issuerKey is nil if all operations carry the service token.
func (f *runFlags) issuerKey(layout *workload.Layout) (*issuer.Key, error) {
	if !layout.Users {
		return nil, nil
	}
	return issuer.NewKey(cmp.Or(f.jwt, "ES256"))
}

// chooseTokens lets the flags overrule the shop on whether shoppers have their own.
func (f *runFlags) chooseTokens(layout *workload.Layout) error {
	asked := f.jwt != "" || f.shoppers != 0
	switch {
	case f.jwt == "none", !asked && (f.hotFirst || f.direct):
		layout.Users = false
	case f.hotFirst:
		return errors.New("--hot-first takes a service token, since the shop's rules have the cart first")
	case asked:
		layout.Users = true
	}
	return nil
}

func (f *runFlags) layout(path string) (*workload.Layout, error) {
	w, err := readAdjusted(path, f.adjust)
	if err == nil && f.watchers != 0 {
		w, err = w.WithWatchers(f.watchers)
	}
	if err != nil {
		return nil, err
	}
	return f.lay(w)
}

func (f *runFlags) lay(w *workload.Workload) (*workload.Layout, error) {
	w.Carts = cmp.Or(f.shoppers, w.Carts)
	layout, err := w.Lay(f.regions, f.proxies)
	if err != nil {
		return nil, err
	}
	layout.HotFirst = f.hotFirst
	layout.Direct = f.direct
	if err := f.shop.apply(layout); err != nil {
		return nil, err
	}
	return layout, f.chooseTokens(layout)
}

func (f *runFlags) bundle() (*dev.Bundle, error) {
	if err := f.parseSettings(); err != nil {
		return nil, err
	}
	return dev.NewBundle(f.settings)
}

func (f *runFlags) parseSettings() error {
	var known bool
	f.settings.Placement, known = map[string]atlas.Placement{"adaptive": atlas.Adaptive, "pull": atlas.Pull}[f.placement]
	if !known {
		return fmt.Errorf("no placement %q: try adaptive or pull", f.placement)
	}
	return nil
}

func (f *runFlags) execute(command *cobra.Command, config runner.Config) error {
	r, err := runner.Run(command.Context(), config)
	if err != nil {
		return err
	}
	return f.deliver(command, r)
}

// publicArgs is the command line without what only makes sense on these machines.
func publicArgs(command *cobra.Command) []string {
	private := []string{"index", "hosts", "port", "dir", "report", "fletch", "release-fd"}
	args := []string{command.Name()}
	for _, path := range command.Flags().Args() {
		args = append(args, filepath.Base(path))
	}
	command.Flags().Visit(func(flag *pflag.Flag) {
		if !slices.Contains(private, flag.Name) {
			args = append(args, "--"+flag.Name+"="+filepath.Base(flag.Value.String()))
		}
	})
	return args
}

func (f *runFlags) deliver(command *cobra.Command, r *report.Report) error {
	r.Run.Args = publicArgs(command)
	_, err := fmt.Fprint(command.OutOrStdout(), r)
	if f.report != "" {
		err = errors.Join(err, r.Write(f.report))
	}
	if !r.OK {
		err = errors.Join(err, fmt.Errorf("the run failed, with %d violations", len(r.Violations)))
	}
	return err
}
