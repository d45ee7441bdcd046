package main

import (
	"cmp"
	"fmt"
	"io"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/halden-market/fletch/internal/core/format"
)

func init() { commands = append(commands, newVersion) }

// stamp is the commit that make has built. Go records none in a worktree.
var stamp string

// release is the version that `make release` has built.
var release string

// build describes this program.
type build struct {
	// Version is a release's, or else what Go makes up for the commit.
	Version  string `json:"version"`
	Commit   string `json:"commit"`
	Go       string `json:"go"`
	Platform string `json:"platform"`
	// It runs in clusters of these versions, and of those between.
	Oldest format.Version `json:"oldest_cluster_version"`
	Newest format.Version `json:"newest_cluster_version"`
}

func thisBuild() build {
	b := build{
		Version: "(devel)", Go: runtime.Version(), Platform: runtime.GOOS + "/" + runtime.GOARCH,
		Oldest: format.Oldest, Newest: format.Newest,
	}
	vcs := map[string]string{}
	if info, ok := debug.ReadBuildInfo(); ok {
		b.Version = cmp.Or(info.Main.Version, b.Version)
		for _, setting := range info.Settings {
			vcs[setting.Key] = setting.Value
		}
	}
	recorded := fmt.Sprintf("%.12s", vcs["vcs.revision"])
	if vcs["vcs.modified"] == "true" {
		recorded += "+changes"
	}
	b.Version = cmp.Or(release, b.Version)
	b.Commit = cmp.Or(stamp, recorded, "unknown")
	return b
}

func newVersion() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "version",
		GroupID: groupOperate,
		Short:   "Print this program's version, and the cluster versions at which it runs",
		Example: "  fletch version",
		Args:    exactly(0),
	}
	out := newPrinter(cmd)
	cmd.RunE = func(*cobra.Command, []string) error {
		b := thisBuild()
		return out.print(b, func(w io.Writer) {
			fmt.Fprintf(w, "fletch %s\ncommit\t%s\nbuilt with\t%s for %s\nruns at\t%v\n",
				b.Version, b.Commit, b.Go, b.Platform, format.ThisBuild())
		})
	}
	return cmd
}
