package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/shell/pki"
	"github.com/halden-market/fletch/internal/shell/server"
)

func init() { commands = append(commands, newToken, newJoinToken) }

func newToken() *cobra.Command {
	cmd := &cobra.Command{Use: "token", GroupID: groupOperate, Short: "Create, list, revoke and recover tokens"}
	cmd.AddCommand(newTokenCreate(), newTokenList(), newTokenRevoke(), newTokenRecover())
	return cmd
}

func newTokenCreate() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "create NAME",
		Short: "Make a token, and print its secret this once",
		Example: `  fletch token create storefront --scope read,call --prefix cart/ --prefix event/ \
      --procedure shop.hold,shop.release,shop.checkout,shop.edit_cart
  fletch token create merch-ci --scope deploy --module merch --prefix merch/
  fletch token create prometheus --scope monitor
  fletch token create on-call --scope admin --ttl 12h`,
		Args: exactly(1),
	}
	var spec client.TokenSpec
	cmd.Flags().StringSliceVar(&spec.Scopes, "scope", nil, "what it may do: `scopes` among read, write, call, monitor, deploy and admin")
	cmd.Flags().StringSliceVar(&spec.Prefixes, "prefix", nil, "`prefixes` of the keys that it may touch (default: all)")
	cmd.Flags().StringSliceVar(&spec.Procedures, "procedure", nil, "the `procedures` that it may call, like shop.hold or shop.* (default: all)")
	modules := cmd.Flags().StringSlice("module", nil, "the `modules` that it may deploy or call")
	cmd.Flags().IntVar(&spec.Rate, "rate", 0, "the `requests` a second that it may send to one proxy (default: any number)")
	cmd.Flags().IntVar(&spec.Connections, "connections", 0, "the `number` that it may have open at one proxy (default: up to half of all)")
	cmd.Flags().StringVar(&spec.TTL, "ttl", "", "how long it lasts, a `duration` like 720h (default: for ever)")
	scopes := cobra.FixedCompletions([]string{"read", "write", "call", "monitor", "deploy", "admin"}, cobra.ShellCompDirectiveNoFileComp)
	cobra.CheckErr(cmd.RegisterFlagCompletionFunc("scope", scopes))
	withCluster(cmd, func(ctx context.Context, c *client.Client, out *printer, args []string) error {
		spec.Name = args[0]
		for _, name := range spec.Procedures {
			if module, whole := strings.CutSuffix(name, ".*"); whole && slices.Contains(spec.Scopes, "deploy") {
				return hinted(fmt.Errorf("with the scope deploy, --procedure %s would let the token replace that module", name),
					"name each procedure that it may only call, or say --module "+module)
			}
		}
		for _, module := range *modules {
			spec.Procedures = append(spec.Procedures, module+".*")
		}
		token, err := c.CreateToken(ctx, spec)
		if client.OutcomeOf(err) == client.Unknown {
			return hinted(err, "run `fletch token revoke "+spec.Name+"`, and then create it again")
		} else if err != nil {
			return err
		}
		out.note("The cluster keeps only a hash of this secret, so it cannot be shown again.")
		return out.line(token, "%s", token.Secret)
	})
	return cmd
}

func newTokenList() *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "List the tokens", Example: "  fletch token list", Args: exactly(0)}
	withCluster(cmd, func(ctx context.Context, c *client.Client, out *printer, _ []string) error {
		tokens, err := c.Tokens(ctx)
		if err != nil {
			return err
		}
		return out.print(tokens, func(w io.Writer) {
			fmt.Fprintln(w, "NAME\tSCOPES\tPREFIXES\tPROCEDURES\tEXPIRES")
			for _, t := range tokens {
				expires := "never"
				if !t.Expires.IsZero() {
					expires = t.Expires.Format(time.RFC3339)
				}
				fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\n", t.Name, strings.Join(t.Scopes, ","),
					cmp.Or(strings.Join(t.Prefixes, ","), "any"), cmp.Or(strings.Join(t.Procedures, ","), "any"), expires)
			}
		})
	})
	return cmd
}

func newTokenRevoke() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "revoke NAME",
		Short: "Revoke a token or a join token on every proxy",
		Long: `Revoke a token or a join token on every proxy. While a shelf is stranded, the token is refused
all the same, but that cannot be confirmed: the command then fails, and names the shelf.`,
		Example: "  fletch token revoke storefront",
		Args:    exactly(1),
	}
	ifExists := ifExistsFlag(cmd)
	r := withCluster(cmd, func(ctx context.Context, c *client.Client, out *printer, args []string) error {
		if pki.HasSecret(args[0]) {
			return hinted(errors.New("that is a token's secret, and nothing has been revoked"), "give its name: `fletch token list` shows the names")
		}
		found, err := removeListed(ctx, args[0], func(t client.Token) string { return t.Name }, c.Tokens, c.RevokeToken)
		if err != nil {
			return err
		}
		if !found && !*ifExists {
			return hinted(errors.New("no token has that name"), "`fletch token list` shows the names; if you have revoked it before, that is now confirmed")
		}
		return out.line(map[string]string{"revoked": args[0]}, "%s is revoked", args[0])
	})
	cmd.ValidArgsFunction = r.completeFirst(suggestTokens)
	return cmd
}

func newTokenRecover() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "recover [NAME]",
		Short: "Make an admin token without having one, on a proxy's own machine",
		Long: `Make an admin token without having one. Run this on the machine of a proxy that is running,
as root or as the owner of its data folder. The proxy logs it.`,
		Example: "  sudo fletch token recover",
		Args:    cobra.MaximumNArgs(1),
	}
	dir := cmd.Flags().String("data", cmp.Or(os.Getenv("FLETCH_DATA"), defaultDataFolder), "the proxy's data `folder`")
	out := newPrinter(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		name := "admin-" + strings.ToLower(rand.Text()[:6])
		if len(args) > 0 {
			name = args[0]
		}
		secret, err := server.RequestAdminToken(cmd.Context(), *dir, name)
		if err != nil {
			return err
		}
		out.note("This is the secret of %s, and cannot be shown again. The lost token works until you `fletch token revoke` it.", name)
		return out.line(client.Token{Name: name, Scopes: []string{"admin"}, Secret: secret}, "%s", secret)
	}
	return cmd
}

func suggestTokens(ctx context.Context, c *client.Client, _ string) (names []string) {
	tokens, _ := c.Tokens(ctx)
	for _, t := range tokens {
		names = append(names, t.Name)
	}
	return names
}

func newJoinToken() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "join-token",
		GroupID: groupOperate,
		Short:   "Make a token with which new proxies can join",
		Example: `  fletch join-token --ttl 30m > token
  fletch serve --name tokyo-1 --region tokyo --join osaka-1.example.net:7200 --join-token-file token`,
		Args: exactly(0),
	}
	ttl := cmd.Flags().Duration("ttl", time.Hour, "how long it lasts, up to 168h")
	withCluster(cmd, func(ctx context.Context, c *client.Client, out *printer, _ []string) error {
		token, err := c.CreateJoinToken(ctx, *ttl)
		if err != nil {
			return err
		}
		out.note("Whoever has this can add a proxy until %s, or until `fletch token revoke %s`.", token.Expires.Format(time.RFC3339), token.Name)
		return out.line(token, "%s", token.Secret)
	})
	return cmd
}
