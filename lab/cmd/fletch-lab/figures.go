package main

import (
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/halden-market/fletch/lab/figures"
)

func init() {
	root.AddCommand(&cobra.Command{
		Use:     "figures",
		Short:   "Make " + figures.PagePath + " from the files in reports/",
		Long:    `Figures replaces ` + figures.PagePath + ` and its plots. Run it in the repository's root.`,
		Example: "  fletch-lab figures",
		Args:    cobra.NoArgs,
		RunE:    func(*cobra.Command, []string) error { return writeFigures() },
	})
}

func writeFigures() error {
	files, err := figures.Make(os.DirFS("."))
	if err != nil {
		return err
	}
	if err := os.RemoveAll(figures.PlotsPath); err != nil {
		return err
	}
	for name, data := range files {
		if err := os.MkdirAll(filepath.Dir(name), 0o755); err != nil {
			return err
		}
		if err := os.WriteFile(name, data, 0o644); err != nil {
			return err
		}
	}
	return nil
}
