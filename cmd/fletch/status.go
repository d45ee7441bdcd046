package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/halden-market/fletch/client"
)

func init() { commands = append(commands, newStatus) }

func newStatus() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "status",
		GroupID: groupOperate,
		Short:   "Show the proxies and their load, what is refused, and any shelves in trouble",
		Long: `Show the proxies and their load, what is refused, and any shelves in trouble. If a shelf or the atlas
has stopped, it says why and what cures that, and exits with 1. Any proxy can tell, also while the
atlas has no leader. It also exits with 1 while memory or follow-ups leave no room for ordinary writes.`,
		Example: `  fletch status
  fletch status --json    # with every shelf and round trip`,
		Args: exactly(0),
	}
	var r *remote
	r = withCluster(cmd, func(ctx context.Context, c *client.Client, out *printer, _ []string) error {
		status, err := c.Status(ctx)
		if err != nil {
			return err
		}
		err = out.print(status, func(w io.Writer) {
			describeStatus(w, &status)
			describeOutages(w, &status, r)
		})
		return cmp.Or(verdict(&status), err)
	})
	return cmd
}

// verdict is an error while anything is refused because a shelf or the atlas has stopped or has no room, or a second cluster runs.
func verdict(s *client.Status) error {
	var causes []string
	for _, o := range s.Outages {
		causes = append(causes, o.Cause)
	}
	for _, w := range s.Warnings {
		if w.Refusing && !slices.Contains(causes, w.Cause) {
			causes = append(causes, w.Cause)
		}
	}
	switch {
	case slices.Contains(causes, "second_cluster"):
		return errors.New("a second cluster runs")
	case len(causes) > 0:
		return fmt.Errorf("requests are being refused: %s", strings.Join(causes, ", "))
	case slices.ContainsFunc(s.Shelves, func(shelf client.ShelfStatus) bool { return shelf.Stranded }):
		return hinted(errors.New("a shelf is stranded"), "ask again in a few seconds for the cause")
	case !s.Complete:
		return hinted(errors.New("the atlas's leader did not answer"), "ask again in a few seconds, or ask another proxy")
	}
	return nil
}

func describeOutages(w io.Writer, s *client.Status, r *remote) {
	for _, o := range s.Outages {
		fmt.Fprintf(w, "\nOUTAGE (%s). %s\n%s\n", o.Cause, o.Problem, o.Advice)
		for _, command := range o.Commands {
			fmt.Fprintf(w, "    %s\n", r.spell(command, s))
		}
	}
	if len(s.Outages) > 0 {
		fmt.Fprintln(w, "\nAfter each step, wait ten seconds and run `fletch status` again.")
	}
}

// describeStatus ends with what matters most, since 400 proxies scroll by.
func describeStatus(w io.Writer, s *client.Status) {
	up := 0
	fmt.Fprintln(w, "PROXY\tREGION\tSTATE\tPARENT\tOBJECTS\tLOAD\tURL")
	for _, p := range slices.SortedFunc(slices.Values(s.Proxies), byRegionAndName) {
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%d\t%s\t%s\n", p.Name, p.Region, p.State, cmp.Or(p.Parent, "-"), p.Objects, describeLoad(s, &p), p.URL)
		if p.Up {
			up++
		}
	}
	if len(s.Hot) > 0 {
		fmt.Fprintln(w, "\nBUSY OBJECT\tHOLDER\tA SECOND")
		for _, hot := range s.Hot[:min(len(s.Hot), 5)] {
			fmt.Fprintf(w, "%s\t%s\t%.0f\n", hot.Key, hot.Holder, hot.Rate)
		}
	}
	describeBusyProcedures(w, s.BusyProcedures)
	describeRefusals(w, s.Refusals)
	fmt.Fprintln(w)
	fmt.Fprintln(w, describeUpgrade(s))
	for _, m := range s.Modules {
		fmt.Fprintf(w, "Module %s is at version %d.\n", m.Name, m.Version)
	}
	for _, f := range s.Failing {
		fmt.Fprintf(w, "The procedure %s is FAILING, with errors in %d of %d recent calls. Its holders' logs say why.\n", f.Procedure, f.Errors, f.Calls)
	}
	fmt.Fprintf(w, "%d of %d proxies are up, with %s placement. %s\n", up, len(s.Proxies), s.Placement, describeHealth(s))
	describeFull(w, s.Proxies)
	describeTrouble(w, s)
	for _, warning := range s.Warnings {
		fmt.Fprintf(w, "\nWARNING (%s). %s\n%s\n", warning.Cause, warning.Problem, warning.Advice)
	}
}

func describeLoad(s *client.Status, p *client.ProxyStatus) string {
	if !s.Complete || !p.Up {
		return "-"
	}
	return fmt.Sprintf("%d%%", p.Load)
}

func describeBusyProcedures(w io.Writer, busy []client.BusyProcedure) {
	if len(busy) > 0 {
		fmt.Fprintln(w, "\nBUSY PROCEDURE\tRECENT RUNS\tMS EACH\tCOSTLY")
	}
	for _, p := range busy[:min(len(busy), 5)] {
		fmt.Fprintf(w, "%s\t%d\t%.3f\t%d%%\n", p.Procedure, p.Runs, float64(p.Microseconds)/1000/float64(p.Runs), 100*p.Costly/p.Runs)
	}
}

func describeRefusals(w io.Writer, refusals []client.Refusals) {
	if len(refusals) > 0 {
		fmt.Fprintln(w, "\nREFUSED FOR\tPRIORITY\tA SECOND\tPROXIES\tMOST AT")
	}
	for _, r := range refusals {
		fmt.Fprintf(w, "%s\t%s\t%.1f\t%d\t%s\n", r.Reason, r.Priority, r.Rate, r.Proxies, r.MostAt)
	}
}

func describeFull(w io.Writer, proxies []client.ProxyStatus) {
	const named = 8
	var full []string
	for _, p := range slices.SortedFunc(slices.Values(proxies), byRegionAndName) {
		if p.Full {
			full = append(full, p.Name)
		}
	}
	if len(full) > named {
		full = append(full[:named], fmt.Sprintf("and %d more", len(full)-named))
	}
	if len(full) > 0 {
		fmt.Fprintf(w, "FULL, with no time to spare: %s. See docs/overload.md.\n", strings.Join(full, ", "))
	}
}

// byRegionAndName puts osaka-9 before osaka-10.
func byRegionAndName(a, b client.ProxyStatus) int {
	return cmp.Or(cmp.Compare(a.Region, b.Region), cmp.Compare(len(a.Name), len(b.Name)), cmp.Compare(a.Name, b.Name))
}

func describeHealth(s *client.Status) string {
	switch {
	case !s.Complete:
		return "The atlas's leader did not answer, so this is only what " + s.Proxy + " could find out."
	case s.Settled:
		return "Every shelf has its holder and all its voters."
	default:
		return "The cluster has not settled."
	}
}

func describeTrouble(w io.Writer, s *client.Status) {
	if lost := lostRegions(s); len(lost) > 0 && !s.Settled {
		fmt.Fprintf(w, "No proxy of %s is up. Restart no other proxy without `fletch safe-to-stop`, and see docs/lost-region.md.\n", strings.Join(lost, " or "))
	}
	for _, shelf := range s.Shelves {
		name := fmt.Sprintf("Shelf %d in %s", shelf.ID, shelf.Region)
		switch {
		case shelf.Stranded:
			fmt.Fprintf(w, "%s is STRANDED, and its objects are refused. Its voters: %s.\n", name, describeVoters(s, &shelf))
		case s.Complete && shelf.Holder == "":
			fmt.Fprintf(w, "%s has no holder just now. Its voters: %s.\n", name, describeVoters(s, &shelf))
		case shelf.Holder != "" && shelf.Term == 0:
			fmt.Fprintf(w, "%s serves, but its holder %s does not reach the atlas's leader. Mend the network.\n", name, shelf.Holder)
		case shelf.Short:
			fmt.Fprintf(w, "%s has %d healthy voters of %d.\n", name, len(shelf.Healthy), len(shelf.Voters))
		}
		if shelf.NoRoom {
			fmt.Fprintf(w, "%s waits for ROOM, to get a new voter or to retire. A leave waits for that too. "+
				"Add proxies in its voters' regions, or delete objects. Its voters: %s.\n", name, describeVoters(s, &shelf))
		}
		if shelf.Timeless {
			fmt.Fprintf(w, "%s cannot tell the time, since the clocks of %s disagree. Procedures that use it wait, and follow-ups may. "+
				"Correct the wrong clock, or bring back another voter.\n", name, strings.Join(shelf.Healthy, ", "))
		}
	}
}

// lostRegions lists those that have proxies, of which none is up.
func lostRegions(s *client.Status) (lost []string) {
	for _, region := range s.Regions {
		proxies := slices.DeleteFunc(slices.Clone(s.Proxies), func(p client.ProxyStatus) bool { return p.Region != region.Name })
		if len(proxies) > 0 && !slices.ContainsFunc(proxies, func(p client.ProxyStatus) bool { return p.Up }) {
			lost = append(lost, region.Name)
		}
	}
	return lost
}

func describeVoters(s *client.Status, shelf *client.ShelfStatus) string {
	states := map[string]string{}
	for _, p := range s.Proxies {
		states[p.Name] = p.State
	}
	var voters []string
	for _, name := range shelf.Voters {
		voters = append(voters, fmt.Sprintf("%s (%s)", name, cmp.Or(states[name], "removed")))
	}
	return strings.Join(voters, ", ")
}
