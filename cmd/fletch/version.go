package main

import (
	"cmp"
	"fmt"
	"io"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/shell/raftlog"
)

func init() { commands = append(commands, newVersion) }

// stamp is the commit that make has built. Go records none in a worktree.
var stamp string

// release is the version that `make release` has built.
var release string

// build describes this program.
type build struct {
	// Version is a release's, or else what Go makes up for the commit.
	Version    string `json:"version"`
	Commit     string `json:"commit"`
	Go         string `json:"go"`
	Platform   string `json:"platform"`
	WireFormat string `json:"wire_format"`
	DiskFormat string `json:"disk_format"`
}

func thisBuild() build {
	b := build{
		Version: "(devel)", Go: runtime.Version(), Platform: runtime.GOOS + "/" + runtime.GOARCH,
		WireFormat: fmt.Sprint(wire.Format), DiskFormat: raftlog.Format,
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
		Short:   "Print this program's version, and the formats of its links and disks",
		Example: "  fletch version",
		Args:    exactly(0),
	}
	out := newPrinter(cmd)
	cmd.RunE = func(*cobra.Command, []string) error {
		b := thisBuild()
		return out.print(b, func(w io.Writer) {
			fmt.Fprintf(w, "fletch %s\ncommit\t%s\nbuilt with\t%s for %s\nwire format\t%s\ndisk format\t%s\n",
				b.Version, b.Commit, b.Go, b.Platform, b.WireFormat, b.DiskFormat)
		})
	}
	return cmd
}
