package main

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/halden-market/fletch/client"
)

func init() { commands = append(commands, newRaiseVersion) }

func newRaiseVersion() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "raise-version VERSION",
		GroupID: groupOperate,
		Short:   "End an upgrade, by letting the cluster use a new release's formats",
		Long: `End an upgrade, by letting the cluster use a new release's formats. Until then any
proxy can go back to the release before. Afterwards none can, so take a backup first.

It is refused unless every proxy is up and supports that version, as fletch status shows.`,
		Example: "  fletch raise-version 4",
		Args:    exactly(1),
	}
	withCluster(cmd, func(ctx context.Context, c *client.Client, out *printer, args []string) error {
		version, err := strconv.Atoi(args[0])
		if err != nil {
			return errors.New("a cluster version is a number: see fletch status")
		}
		change, err := c.RaiseVersion(ctx, version)
		if err != nil {
			return err
		}
		if err := awaitVersion(ctx, c, version); err != nil {
			return err
		}
		return out.line(change, "The cluster is at version %d.", version)
	})
	return cmd
}

// awaitVersion waits for the last proxies to follow. They usually have by the time of the answer.
func awaitVersion(ctx context.Context, c *client.Client, version int) error {
	const longest, pause = 15 * time.Second, 200 * time.Millisecond
	for began := time.Now(); ; time.Sleep(pause) {
		status, err := c.Status(ctx)
		switch {
		case err != nil:
			return fmt.Errorf("the version is rising, but the status is not to be had: %w", err)
		case status.ClusterVersion >= version:
			return nil
		case time.Since(began) > longest:
			return errors.New(describeUpgrade(&status))
		}
	}
}

// describeUpgrade says where an upgrade stands, and what to do next.
func describeUpgrade(s *client.Status) string {
	next := nextVersion(s)
	var behind []string
	for _, p := range s.Proxies {
		if p.NewestVersion < next {
			behind = append(behind, p.Name)
		}
	}
	at := fmt.Sprintf("The cluster is at version %d", s.ClusterVersion)
	switch {
	case s.RequiredVersion > s.ClusterVersion && s.Complete && len(behind) > 0:
		return fmt.Sprintf("%s, and RISES to %d once these have been started with a release that supports it, or removed: %s.", at, next, someOf(behind))
	case s.RequiredVersion > s.ClusterVersion:
		return fmt.Sprintf("%s, and rises to %d once every proxy has noted that on its disk.", at, next)
	case len(behind) == len(s.Proxies):
		return at + "."
	case len(behind) > 0:
		return fmt.Sprintf("%s. %d of %d proxies support version %d. Not yet, or not heard: %s.", at, len(s.Proxies)-len(behind), len(s.Proxies), next, someOf(behind))
	}
	return fmt.Sprintf("%s. Every proxy supports version %d: `fletch raise-version %d` ends the upgrade, and the way back.", at, next, next)
}

// nextVersion is the one to which the cluster is rising, or else the newest that all upgraded proxies support.
func nextVersion(s *client.Status) int {
	if s.RequiredVersion > s.ClusterVersion {
		return s.RequiredVersion
	}
	next := 0
	for _, p := range s.Proxies {
		if p.NewestVersion > s.ClusterVersion && (next == 0 || p.NewestVersion < next) {
			next = p.NewestVersion
		}
	}
	return max(next, s.ClusterVersion+1)
}

func someOf(names []string) string {
	const most = 10
	if len(names) > most {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:most], ", "), len(names)-most)
	}
	return strings.Join(names, ", ")
}
