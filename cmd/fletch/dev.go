package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/examples/shop"
	"github.com/halden-market/fletch/examples/shop/demo"
	"github.com/halden-market/fletch/examples/storefront"
	"github.com/halden-market/fletch/internal/cli/place"
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/dev"
	"github.com/halden-market/fletch/internal/shell/diagnosis"
	"github.com/halden-market/fletch/internal/shell/memorybudget"
	"github.com/halden-market/fletch/internal/shell/server"
	"github.com/halden-market/fletch/internal/world"
)

func init() { commands = append(commands, newDev) }

func newDev() *cobra.Command {
	options := dev.Options{Settings: atlas.DefaultSettings()}
	var traffic bool
	var memory memorybudget.Budget
	var eraseWithin time.Duration
	cmd := &cobra.Command{
		Use:     "dev",
		GroupID: groupRun,
		Short:   "Run a whole cluster on this machine",
		Long: `Run a cluster of real proxies on this machine, with the world's delays between their
regions, the example shop deployed, and a storefront to try in a browser. Ctrl-C stops
it, and the same command resumes it with the same data. DIR/cluster.json has its token,
its addresses, and the command that starts each proxy again.`,
		Example: `  fletch dev
  fletch dev --demo
  fletch dev --regions 10 --proxies 4 --placement pull --dir /tmp/ten`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if text := os.Getenv("FLETCH_ERASE_WITHIN"); text != "" && !cmd.Flags().Changed("erase-within") {
				if err := cmd.Flags().Set("erase-within", text); err != nil {
					return fmt.Errorf("FLETCH_ERASE_WITHIN: %w", err)
				}
			}
			err := runDev(cmd.Context(), cmd.OutOrStdout(), options, memory, eraseWithin, traffic)
			if cmd.Context().Err() != nil {
				return nil
			}
			return err
		},
	}
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.IntVar(&options.Regions, "regions", 5, "how many of the world's regions to use")
	flags.IntVar(&options.Proxies, "proxies", 3, "proxies in each region")
	flags.StringVar(&options.Dir, "dir", ".fletch", "the `folder` for data, logs and cluster.json")
	flags.IntVar(&options.FirstPort, "port", 7101, "where to start looking for free ports")
	flags.Var(memoryFlag{&memory}, "memory", "the most memory for each proxy, such as 1GiB (default: an equal share of 75% of the machine's)")
	flags.BoolVar(&traffic, "demo", false, "put demo traffic on the cluster, to watch in the console")
	addEraseWithinFlag(flags, &eraseWithin)
	addSettingsFlags(flags, &options.Settings)
	return cmd
}

func runDev(ctx context.Context, out io.Writer, options dev.Options, memory memorybudget.Budget, eraseWithin time.Duration, traffic bool) (err error) {
	if err := place.Local("--dir", options.Dir); err != nil {
		return err
	}
	if memory, err = memoryOfEach(memory, max(options.Regions*options.Proxies, 1)); err != nil {
		return err
	}
	if err := server.CheckEraseWithin(eraseWithin, options.Settings.Receipts); err != nil {
		return err
	}
	options.Args = []string{"--memory", fmt.Sprintf("%dMiB", memory>>20), "--erase-within", eraseWithin.String()}
	if options.Binary, err = os.Executable(); err != nil {
		return err
	}
	_, _ = fmt.Fprintf(out, "Starting %d proxies in %d regions...\n", options.Regions*options.Proxies, options.Regions)
	cluster, err := dev.Launch(options)
	if err != nil {
		return err
	}
	defer cluster.StopStrays()
	defer cluster.Stop()
	opening, opened := context.WithCancel(ctx)
	go reportOldDisks(opening, cluster.Processes()[0])
	shops, err := openDev(ctx, cluster, options)
	opened()
	if err != nil {
		return err
	}
	welcome(out, cluster, options.Regions, shops)
	if traffic && shops != nil {
		go shops.sale.Play(ctx)
	}
	for _, p := range cluster.Awake() {
		go reportExit(ctx, p)
	}
	<-ctx.Done()
	return nil
}

// reportOldDisks says why a cluster does not open, if its folder has been copied. Its user has no token yet to ask with.
func reportOldDisks(ctx context.Context, p *dev.Process) {
	for ; ctx.Err() == nil; time.Sleep(time.Second) {
		if status, err := p.Status(ctx); err == nil && len(status.Outages) > 0 && status.Outages[0].Cause == string(diagnosis.OldDisks) {
			fmt.Fprintln(os.Stderr, status.Outages[0].Problem, status.Outages[0].Advice, strings.Join(status.Outages[0].Commands, " "))
			return
		}
	}
}

// devShops are the examples that are on a dev cluster.
type devShops struct {
	sale       *demo.Sale
	storefront string // its address
}

// openDev waits for the cluster, and puts the examples on it unless it cannot take
// writes. cluster.json comes last, because scripts take it to mean "ready".
func openDev(ctx context.Context, cluster *dev.Cluster, options dev.Options) (*devShops, error) {
	ctx, cancel := context.WithTimeout(ctx, 3*time.Minute)
	defer cancel()
	if options.Regions < atlas.MinRegions {
		if err := cluster.WaitUp(ctx); err != nil {
			return nil, err
		}
		return nil, cluster.WriteManifest()
	}
	if err := cluster.WaitSettled(ctx); err != nil {
		return nil, err
	}
	if status, err := cluster.Awake()[0].Status(ctx); err == nil && status.Restore != nil && status.Restore.Stage != "restored" {
		return nil, cluster.WriteManifest()
	}
	var shops devShops
	var err error
	if shops.sale, err = openSale(ctx, cluster); err != nil {
		return nil, err
	}
	if shops.storefront, err = serveStorefront(ctx, cluster, options.Regions); err != nil {
		return nil, err
	}
	return &shops, cluster.WriteManifest()
}

func openSale(ctx context.Context, cluster *dev.Cluster) (*demo.Sale, error) {
	// A resumed cluster keeps the procedures that it has, which may be its user's.
	if status, err := cluster.Awake()[0].Status(ctx); err != nil {
		return nil, err
	} else if !slices.ContainsFunc(status.Modules, func(m client.Module) bool { return m.Name == shop.Module }) {
		if err := cluster.Deploy(ctx, shop.Module, shop.Source); err != nil {
			return nil, err
		}
	}
	var offices []demo.Office
	for _, p := range cluster.Awake() {
		offices = append(offices, demo.Office{Region: p.Region, URL: p.URL})
	}
	return demo.Open(ctx, cluster.Token, offices)
}

// serveStorefront returns the address of a server that runs until the program ends.
func serveStorefront(ctx context.Context, cluster *dev.Cluster, regions int) (string, error) {
	listener, err := cluster.Listen()
	if err != nil {
		return "", err
	}
	config := storefront.Config{Origin: "http://" + listener.Addr().String(), AdminToken: cluster.Token}
	for _, region := range world.Regions()[:regions] {
		config.Regions = append(config.Regions, storefront.Region{Name: region.Name, URLs: cluster.URLsFrom(region.Name)})
	}
	handler, err := storefront.Open(ctx, config)
	if err != nil {
		return "", errors.Join(err, listener.Close())
	}
	go func() { _ = http.Serve(listener, handler) }()
	return config.Origin, nil
}

func welcome(out io.Writer, cluster *dev.Cluster, regions int, shops *devShops) {
	url := cluster.Awake()[0].URL
	invitation := fmt.Sprintf("With fewer than %d regions it refuses writes, because none could survive the loss of a region.", atlas.MinRegions)
	if regions >= atlas.MinRegions {
		invitation = "It serves nothing until its restore is finished: run the same `fletch restore` again."
	}
	if shops != nil {
		invitation = fmt.Sprintf("Storefront:\n  %s/\n\nBuy a ticket:\n  %s", shops.storefront, shops.sale.Curl())
	}
	_, _ = fmt.Fprintf(out, `The cluster is up. %s describes it, and Ctrl-C stops it.

Console:
  %s/console/#token=%s

%s
`, cluster.ManifestPath(), url, cluster.Token, invitation)
}

func reportExit(ctx context.Context, p *dev.Process) {
	_ = p.Wait(ctx)
	if ctx.Err() == nil {
		fmt.Fprintf(os.Stderr, "%s has stopped; see %s. Its argv in cluster.json starts it again.\n", p.Name, p.Log)
	}
}
