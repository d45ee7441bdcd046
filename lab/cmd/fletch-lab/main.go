// Command fletch-lab loads, breaks and checks Fletch. Each command has its own
// file, and adds itself to root.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

var root = &cobra.Command{
	Use:           "fletch-lab",
	Short:         "Load, break and check Fletch",
	SilenceUsage:  true,
	SilenceErrors: true,
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := root.ExecuteContext(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "fletch-lab:", err)
		os.Exit(1)
	}
}
