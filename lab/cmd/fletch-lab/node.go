package main

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/halden-market/fletch/lab/agent"
	"github.com/halden-market/fletch/lab/split"
)

const secretVariable = "FLETCH_LAB_SECRET"

type nodeFlags struct {
	runFlags
	split.Plan
	index, releaseFD, watcherGenerators int
	playUnsettled                       time.Duration
}

func init() { root.AddCommand(new(nodeFlags).command()) }

func (f *nodeFlags) command() *cobra.Command {
	command := &cobra.Command{
		Use:   "node WORKLOAD.json --index I --machines N --hosts PATTERN",
		Short: "Be one machine of a run that is split over many",
		Long: `Node is run split over machines. Give every machine the same command but for
--index, in any order, with one secret in ` + secretVariable + `.

Machine 0 is the runner: it checks the history, writes the report, and needs the most
memory. The next --generators machines make the load, and the rest run the
proxies. All of them exit when the run is over. A proxies' machine may be cut
off, restarted with the same command, or lost. See lab/README.md.`,
		Example: `  # 1 runner, 10 generators, and 400 machines of one proxy each, named lab-0 to lab-410
  export ` + secretVariable + `=...
  fletch-lab node workloads/peak.json --index $I --machines 411 --generators 10 --hosts lab-%d --report peak.json`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error { return f.run(command, args[0]) },
	}
	addPlan(command, &f.Plan, &f.index)
	f.add(command, true)
	command.Flags().IntVar(&f.watcherGenerators, "watcher-generators", 0, "so many of the --generators play all watchers and no operations, so that neither delays the other")
	command.Flags().DurationVar(&f.playUnsettled, "play-unsettled", 0, "go on with a warning if the cluster has not settled in this time, as with one sick machine among hundreds")
	command.Flags().IntVar(&f.releaseFD, "release-fd", 0, "let the other machines go before the check, and close this file once the proxies' are free; series uses it")
	return command
}

func addPlan(command *cobra.Command, plan *split.Plan, index *int) {
	set := command.Flags()
	set.IntVar(index, "index", 0, "this machine's number, from 0")
	set.IntVar(&plan.Machines, "machines", 0, "number of machines in all")
	set.StringVar(&plan.Hosts, "hosts", "", "the machines' names: a pattern with %d for the index, or a list of HOST[:PORT] with commas")
	set.IntVar(&plan.Generators, "generators", 0, "machines that only make load; with 0, each region's first machine makes its load")
	set.IntVar(&plan.Port, "port", 7000, "the lab's port on each machine; its proxies take the ports after it")
	_ = command.MarkFlagRequired("index")
	_ = command.MarkFlagRequired("hosts")
}

func (f *nodeFlags) run(command *cobra.Command, path string) (err error) {
	secret, err := agent.NewSecret(os.Getenv(secretVariable))
	if err != nil {
		return fmt.Errorf("%s: %w", secretVariable, err)
	}
	roles, err := f.Roles(f.regions, f.proxies)
	switch {
	case err != nil:
		return err
	case f.index < 0 || f.index >= roles.Size():
		return fmt.Errorf("--index must be from 0 to %d", roles.Size()-1)
	case f.watcherGenerators < 0 || f.watcherGenerators >= max(f.Generators, 1):
		return errors.New("--watcher-generators must leave some of the --generators for operations")
	case f.index > 0:
		return f.serve(command, roles, secret)
	}
	agents := roles.Dial(secret)
	defer func() { agents.Dismiss(err != nil) }()
	agents.KeepAlive(command.Context())
	config, err := f.config(command, path)
	if err != nil {
		return err
	}
	config.Machines = agents.Machines
	config.Generators = agents.Generators
	config.GeneratorPerRegion = f.Generators == 0
	config.PlayUnsettled = f.playUnsettled
	config.WatcherGenerators = f.watcherGenerators
	if f.releaseFD > 0 {
		// The verdict is not in yet, so the machines keep their logs.
		config.ReleaseProxies = func() {
			agents.DismissProxies(true)
			_ = syscall.Close(f.releaseFD)
		}
		config.ReleaseGenerators = func() { agents.Dismiss(true) }
	}
	return f.execute(command, config)
}

func (f *nodeFlags) serve(command *cobra.Command, roles *split.Roles, secret *agent.Secret) (err error) {
	listener, err := secret.Listen(roles.ListenAddr(f.index))
	if err != nil {
		return errors.Join(err, errors.New("is an earlier run's fletch-lab still there?"))
	}
	f.agent.Shared = roles.Generates(f.index)
	here := agent.New(f.agent)
	defer func() { closeAgent(command, here, err != nil) }()
	return here.Serve(command.Context(), listener, f.waitLimit)
}
