package main

import (
	"context"
	"slices"

	"github.com/spf13/cobra"
)

// ifExistsFlag is for a script that repeats a removal until it is confirmed.
func ifExistsFlag(cmd *cobra.Command) *bool {
	return cmd.Flags().Bool("if-exists", false, "succeed also if the name is gone already, once that is confirmed")
}

// nobody is a name that no token, issuer or endpoint can have.
const nobody = "(none)"

// removeListed removes an entry if it is listed. The API accepts an unknown name, so a typing error would go unnoticed.
//
// Before it says that there is none, it has a removal of nobody confirmed, and looks again. That
// waits for any earlier command that was not confirmed, be it the entry's removal or its addition.
func removeListed[T any](ctx context.Context, name string, nameOf func(T) string,
	list func(context.Context) ([]T, error), remove func(context.Context, string) error,
) (found bool, err error) {
	for settled := false; ; settled = true {
		entries, err := list(ctx)
		switch {
		case err != nil:
			return false, err
		case slices.ContainsFunc(entries, func(entry T) bool { return nameOf(entry) == name }):
			return true, remove(ctx, name)
		case settled:
			return false, nil
		}
		if err := remove(ctx, nobody); err != nil {
			return false, err
		}
	}
}
