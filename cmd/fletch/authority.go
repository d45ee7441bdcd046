package main

import (
	"cmp"
	"context"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/cli/place"
	"github.com/halden-market/fletch/internal/shell/pki"
	"github.com/halden-market/fletch/internal/shell/plaintext"
)

func init() { commands = append(commands, newAuthority) }

func newAuthority() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "authority",
		GroupID: groupOperate,
		Short:   "Rotate the certificate authority, and see who has its key",
		Long: `Clients and joining proxies know the cluster by its certificate authority. Its key is on the disks of
a few proxies, its keepers. A rotation replaces it in two steps, and stops nothing.`,
		Example: `  fletch authority rotate
  fletch authority export "$FLETCH_CA"    # and give that file to every client
  fletch authority finish`,
	}
	cmd.AddCommand(newAuthorityStatus(), newAuthorityRotate(), newAuthorityExport(), newAuthorityFinish(), newAuthorityCancel(), newAuthorityKeepers())
	return cmd
}

func newAuthorityStatus() *cobra.Command {
	cmd := &cobra.Command{Use: "status", Short: "Show the authorities, and every proxy that may have a key", Example: "  fletch authority status", Args: exactly(0)}
	withCluster(cmd, func(ctx context.Context, c *client.Client, out *printer, _ []string) error {
		all, err := c.Authorities(ctx)
		if err != nil {
			return err
		}
		return out.print(all, func(w io.Writer) {
			printAuthority(w, "current", all.Current)
			if all.Next != nil {
				printAuthority(w, "next", *all.Next)
			}
			fmt.Fprintln(w, adviceOn(all))
		})
	})
	return cmd
}

func printAuthority(w io.Writer, role string, ca client.Authority) {
	fmt.Fprintf(w, "%s: %s\n", role, cmp.Or(ca.Fingerprint, "not made yet"))
	fmt.Fprintln(w, "  KEEPER\tREGION\tSTATE\tKEY")
	for _, k := range ca.Keepers {
		meaning := map[string]string{"fetching": "lacks it", "keeping": "has it", "dismissed": "has not erased it"}
		fmt.Fprintf(w, "  %s\t%s\t%s\t%s\n", k.Name, k.Region, k.State, meaning[k.Key])
	}
	fmt.Fprintln(w)
}

func adviceOn(all client.Authorities) string {
	removed := func(k client.Keeper) bool { return k.State == "removed" }
	switch next := all.Next; {
	case next != nil && (next.KeyLost || slices.ContainsFunc(next.Keepers, removed)):
		return "The next authority's key is lost, or left the cluster on a disk. Run `fletch authority cancel`, and rotate again."
	case next != nil && !isKept(next):
		return "The next authority's key has not reached its keepers. If those that were named are gone, name others with `fletch authority keepers`."
	case next != nil:
		return fmt.Sprintf("A rotation began at %s. Once every client trusts the next authority, run `fletch authority finish`.", next.Began.Format(time.RFC3339))
	case all.Current.KeyLost:
		return "The key is lost, so no certificate can be renewed, and new proxies get none. Run `fletch authority rotate`."
	case slices.ContainsFunc(all.Current.Keepers, removed):
		return "The key may have left the cluster on a removed proxy's disk. Unless that has been wiped, run `fletch authority rotate`."
	case len(all.KeeperNames) > 0:
		return "No rotation is under way. The keepers are those that were named: " + strings.Join(all.KeeperNames, ", ") + "."
	}
	return "No rotation is under way. The cluster chooses the keepers."
}

func newAuthorityRotate() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "rotate",
		Short: "Begin a rotation: make the next authority",
		Long: `Begin a rotation, unless one is under way. The keepers make the next authority, and it is added to
ca.pem in every data folder. Clients are shown the same certificates until the rotation is finished.
This needs no key, so it also replaces an authority whose key is lost.`,
		Example: "  fletch authority rotate",
		Args:    exactly(0),
	}
	var r *remote
	r = withCluster(cmd, func(ctx context.Context, c *client.Client, out *printer, _ []string) error {
		all, err := c.BeginRotation(ctx)
		for deadline := time.Now().Add(r.timeout); err == nil && !isKept(all.Next); all, err = c.Authorities(ctx) {
			if err := checkNextKey(all); err != nil {
				return err
			}
			if time.Now().After(deadline) {
				return hinted(errors.New("the rotation has begun, but its keepers do not have the key yet"), "`fletch authority status` shows them, and their logs say why")
			}
			time.Sleep(100 * time.Millisecond)
		}
		if err != nil {
			return err
		}
		return out.line(all, `The rotation to %s began at %s.

1. Give every client a file with both authorities:  fletch authority export FILE
2. Replace the join tokens that you keep:           fletch join-token
3. Then:                                            fletch authority finish`, all.Next.Fingerprint, all.Next.Began.Format(time.RFC3339))
	})
	return cmd
}

// checkNextKey reports a rotation that can never be finished.
func checkNextKey(all client.Authorities) error {
	if all.Next != nil && all.Next.KeyLost {
		return hinted(errors.New("a rotation is under way, but the next authority's key is lost"), "run `fletch authority cancel`, and rotate again")
	}
	return nil
}

// isKept reports whether the cluster would finish a rotation to an authority.
func isKept(ca *client.Authority) bool {
	has := func(k client.Keeper) bool { return k.State == "up" && k.Key == "keeping" }
	lacks := func(k client.Keeper) bool { return k.State == "up" && k.Key == "fetching" }
	return ca != nil && slices.ContainsFunc(ca.Keepers, has) && !slices.ContainsFunc(ca.Keepers, lacks)
}

func newAuthorityExport() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "export [FILE]",
		Short: "Print or save the certificates that clients should trust",
		Long: `Print the certificates that clients should trust, or replace a file with them. They are no secret,
and are also in ca.pem in every data folder, and at /ca.pem on every proxy.`,
		Example: "  fletch authority export \"$FLETCH_CA\"\n  fletch authority export | openssl x509 -noout -text",
		Args:    cobra.MaximumNArgs(1),
	}
	withCluster(cmd, func(ctx context.Context, c *client.Client, out *printer, args []string) error {
		all, err := c.Authorities(ctx)
		if err != nil {
			return err
		}
		if len(args) == 0 {
			return out.line(all, "%s", strings.TrimSpace(all.TrustFile()))
		}
		if err := place.Local("the file", args[0]); err != nil {
			return err
		}
		file, err := place.Replaceable(args[0]) // clients may be reading it
		if err != nil {
			return err
		}
		if err := os.WriteFile(file+".new", []byte(all.TrustFile()), 0o644); err != nil {
			return err
		}
		if err := os.Rename(file+".new", file); err != nil {
			return err
		}
		return out.line(all, "%s now trusts %s", args[0], strings.Join(fingerprintsIn(args[0]), " and "))
	})
	return cmd
}

// fingerprintsIn is empty for a file that cannot be read.
func fingerprintsIn(path string) (fingerprints []string) {
	text, _ := plaintext.ReadPEM(path)
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		fingerprints = append(fingerprints, pki.Fingerprint(block.Bytes))
	}
	return fingerprints
}

// noRotation is the error for ending a rotation where there is none. It first waits for an earlier end
// that was not confirmed, by finishing the rotation to the current authority, which changes nothing.
func noRotation(ctx context.Context, c *client.Client, current client.Authority) error {
	if _, err := c.FinishRotation(ctx, current.ID); err != nil {
		return err
	}
	return hinted(errors.New("no rotation is under way"), "`fletch authority rotate` begins one; if you have ended one before, that is now confirmed")
}

func newAuthorityFinish() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "finish",
		Short: "Finish a rotation: make the next authority the only one",
		Long: `Finish the rotation. Proxies show clients the new authority's certificates, the keepers erase the old
key, and join tokens from before the rotation are revoked. This cannot be undone. A client that does not
trust the new authority keeps its open connections, but can make no more.`,
		Example: "  fletch authority finish",
		Args:    exactly(0),
	}
	var r *remote
	r = withCluster(cmd, func(ctx context.Context, c *client.Client, out *printer, _ []string) error {
		all, err := c.Authorities(ctx)
		if err != nil {
			return err
		}
		if all.Next == nil {
			return noRotation(ctx, c, all.Current)
		}
		if err := checkNextKey(all); err != nil {
			return err
		}
		if own := fingerprintsIn(r.trustFile()); slices.Contains(own, all.Current.Fingerprint) && !slices.Contains(own, all.Next.Fingerprint) {
			return hinted(fmt.Errorf("%s lacks the next authority, so finishing would lock you out", r.trustFile()),
				"run `fletch authority export "+r.trustFile()+"`, and give that file to every client first")
		}
		if all, err = c.FinishRotation(ctx, all.Next.ID); err != nil {
			return err
		}
		return out.line(all, `The authority is now %s.
Clients trust the old one until it is out of their files. Give them the new:  fletch authority export FILE`, all.Current.Fingerprint)
	})
	return cmd
}

func newAuthorityCancel() *cobra.Command {
	cmd := &cobra.Command{Use: "cancel", Short: "Give a rotation up, and keep the current authority", Example: "  fletch authority cancel", Args: exactly(0)}
	withCluster(cmd, func(ctx context.Context, c *client.Client, out *printer, _ []string) error {
		all, err := c.Authorities(ctx)
		if err != nil {
			return err
		}
		if all.Next == nil {
			return noRotation(ctx, c, all.Current)
		}
		if all, err = c.CancelRotation(ctx, all.Next.ID); err != nil {
			return err
		}
		return out.line(all, "The next authority is dropped, with the join tokens made since it began. Take it out of clients' files:  fletch authority export FILE")
	})
	return cmd
}

func newAuthorityKeepers() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "keepers PROXY...",
		Short: "Say which proxies may have the authority's key",
		Long: `Say which proxies may have the authority's key: the best guarded, in at least three regions. The
present keepers erase it once those have it. Otherwise the cluster chooses one in each of five regions,
and replaces those that go. It does not replace those that you name.`,
		Example: "  fletch authority keepers osaka-1 frankfurt-1 virginia-1\n  fletch authority keepers --automatic",
	}
	automatic := cmd.Flags().Bool("automatic", false, "let the cluster choose again")
	r := withCluster(cmd, func(ctx context.Context, c *client.Client, out *printer, args []string) error {
		if *automatic == (len(args) > 0) {
			return hinted(errors.New("name some proxies, or give --automatic"), "`fletch authority status` shows the present keepers")
		}
		all, err := c.NameKeepers(ctx, args...)
		if err != nil {
			return err
		}
		return out.line(all, "The key is on its way to its keepers. `fletch authority status` shows when the others have erased it.")
	})
	cmd.ValidArgsFunction = r.completeFirst(suggestProxies)
	return cmd
}
