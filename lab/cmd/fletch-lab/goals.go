package main

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/halden-market/fletch/lab/figures"
)

func init() {
	root.AddCommand(&cobra.Command{
		Use:   "goals FOLDER",
		Short: "Set each goal for bad days beside the worst of the reports in a folder, in Markdown",
		Long: `Goals reads every report in the folder and its subfolders. For each goal it prints the limit,
the worst run's figure and each run's, and then the verdict on each drawn pair. A run that failed
misses all goals of its workload. Reports named WORKLOAD-PROXIES-before-N are of the code before.`,
		Example: "  fletch-lab goals reports",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			text, err := figures.Goals(os.DirFS(args[0]))
			if err == nil {
				_, err = fmt.Fprint(command.OutOrStdout(), text)
			}
			return err
		},
	})
}
