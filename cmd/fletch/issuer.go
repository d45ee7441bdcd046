package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/shell/plaintext"
)

func init() { commands = append(commands, newIssuer, newCORS, newWhoami) }

func newIssuer() *cobra.Command {
	cmd := &cobra.Command{Use: "issuer", GroupID: groupOperate, Short: "Register, list and remove issuers of users' JWTs"}
	cmd.AddCommand(newIssuerAdd(), newIssuerList(), newIssuerRemove())
	return cmd
}

func newIssuerAdd() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "add NAME",
		Short: "Accept an issuer's JWTs, or replace the issuer of that name",
		Long: `Accept an issuer's JWTs, or replace the issuer of that name.

Its users can do only what the deployed modules allow them, with allow_call and allow_read.`,
		Example: `  fletch issuer add login --issuer https://login.example.com/ --audience tickets
  fletch issuer add partner --issuer partner --audience tickets --jwks-file keys.json --namespace partner`,
		Args: exactly(1),
	}
	var spec client.IssuerSpec
	flags := cmd.Flags()
	flags.StringVar(&spec.Issuer, "issuer", "", "the `iss` of its tokens")
	flags.StringSliceVar(&spec.Audiences, "audience", nil, "the `aud` that a token must have; with several, any of them")
	flags.StringVar(&spec.JWKSURL, "jwks-url", "", "the `URL` of its keys (default: as its OpenID configuration says)")
	file := flags.String("jwks-file", "", "a `file` with its keys, which are then never fetched")
	flags.StringVar(&spec.Namespace, "namespace", "", "a `name` that comes before its users' {sub}; only one issuer can do without")
	flags.IntVar(&spec.Rate, "rate", 0, "the `requests` a second that one user may send to one proxy (default 20)")
	flags.IntVar(&spec.Connections, "connections", 0, "the `number` that one user may have open at one proxy (default 16)")
	withCluster(cmd, func(ctx context.Context, c *client.Client, out *printer, args []string) (err error) {
		if *file != "" {
			if spec.JWKS, err = plaintext.ReadFile(*file); err != nil {
				return err
			}
		}
		issuer, err := c.PutIssuer(ctx, args[0], spec)
		if err != nil {
			return err
		}
		return out.print(issuer, func(w io.Writer) {
			fmt.Fprintf(w, "%s is registered, with the keys %q\n", issuer.Name, issuer.KeyIDs)
			for _, reason := range issuer.LeftOut {
				fmt.Fprintf(w, "left out: %s\n", reason)
			}
		})
	})
	return cmd
}

func newIssuerList() *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "List the issuers", Example: "  fletch issuer list", Args: exactly(0)}
	withCluster(cmd, func(ctx context.Context, c *client.Client, out *printer, _ []string) error {
		issuers, err := c.Issuers(ctx)
		if err != nil {
			return err
		}
		return out.print(issuers, func(w io.Writer) {
			fmt.Fprintln(w, "NAME\tISSUER\tAUDIENCES\tNAMESPACE\tRATE\tCONNECTIONS\tKEYS\tFROM")
			for _, i := range issuers {
				fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%d\t%d\t%d\t%s\n", i.Name, i.Issuer, strings.Join(i.Audiences, ","),
					cmp.Or(i.Namespace, "none"), i.Rate, i.Connections, len(i.KeyIDs), cmp.Or(i.JWKSURL, "a file"))
			}
		})
	})
	return cmd
}

func newIssuerRemove() *cobra.Command {
	cmd := &cobra.Command{Use: "remove NAME", Short: "Stop accepting an issuer's JWTs, on every proxy", Example: "  fletch issuer remove login", Args: exactly(1)}
	ifExists := ifExistsFlag(cmd)
	withCluster(cmd, func(ctx context.Context, c *client.Client, out *printer, args []string) error {
		found, err := removeListed(ctx, args[0], func(i client.Issuer) string { return i.Name }, c.Issuers, c.RemoveIssuer)
		if err != nil {
			return err
		}
		if !found && !*ifExists {
			return hinted(errors.New("no issuer has that name"), "`fletch issuer list` shows the names; if you have removed it before, that is now confirmed")
		}
		return out.line(map[string]string{"removed": args[0]}, "%s is removed", args[0])
	})
	return cmd
}

func newCORS() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "cors [ORIGIN...]",
		GroupID: groupOperate,
		Short:   "Show or replace the origins whose pages may call from a browser",
		Example: `  fletch cors
  fletch cors https://shop.example.com http://localhost:3000
  fletch cors --none`,
	}
	none := cmd.Flags().Bool("none", false, "allow no origin")
	withCluster(cmd, func(ctx context.Context, c *client.Client, out *printer, origins []string) (err error) {
		switch {
		case *none && len(origins) > 0:
			return errors.New("--none goes with no origins")
		case *none || len(origins) > 0:
			err = c.SetOrigins(ctx, origins...)
		default:
			origins, err = c.Origins(ctx)
		}
		if err != nil {
			return err
		}
		return out.line(client.CORS{Origins: append([]string{}, origins...)}, "%s", cmp.Or(strings.Join(origins, "\n"), "no origin is allowed"))
	})
	return cmd
}

func newWhoami() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "whoami",
		GroupID: groupUse,
		Short:   "Show whom the cluster takes a token for, or why it refuses it",
		Example: "  fletch whoami --token-file shopper.jwt",
		Args:    exactly(0),
	}
	withCluster(cmd, func(ctx context.Context, c *client.Client, out *printer, _ []string) error {
		caller, err := c.Caller(ctx)
		if err != nil {
			return err
		}
		return out.print(caller, func(w io.Writer) {
			if caller.Token != "" {
				fmt.Fprintf(w, "token\t%s\n", caller.Token)
				return
			}
			fmt.Fprintf(w, "sub\t%s\n", caller.Sub)
			for _, name := range slices.Sorted(maps.Keys(caller.Claims)) {
				fmt.Fprintf(w, "%s\t%s\n", name, caller.Claims[name])
			}
		})
	})
	return cmd
}
