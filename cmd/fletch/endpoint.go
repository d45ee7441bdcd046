package main

import (
	"context"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/shell/plaintext"
)

func init() { commands = append(commands, newEndpoint) }

func newEndpoint() *cobra.Command {
	cmd := &cobra.Command{Use: "endpoint", GroupID: groupOperate, Short: "Register the URLs to which procedures may send messages"}
	cmd.AddCommand(newEndpointSet(), newEndpointList(), newEndpointRemove())
	return cmd
}

func newEndpointSet() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "set NAME URL",
		Short: "Register or change an endpoint, and print the secret that signs its messages",
		Long: `Register or change an endpoint, and print the secret that signs its messages. An endpoint
keeps its authority and its secret unless it is given others. For a day after a secret is
replaced, messages are signed with both.`,
		Example: `  fletch endpoint set warehouse https://warehouse.example.com/orders
  fletch endpoint set warehouse https://warehouse.example.com/orders --new-secret`,
		Args: exactly(2),
	}
	caFile := cmd.Flags().String("endpoint-ca", "", "a `file` with the authority of its certificate, or '' for each proxy's system roots, which a new endpoint has")
	secretFile := cmd.Flags().String("secret-file", "", "a `file` with a secret of your own, like whsec_...")
	newSecret := cmd.Flags().Bool("new-secret", false, "replace its secret with a random one")
	cmd.MarkFlagsMutuallyExclusive("secret-file", "new-secret")
	withCluster(cmd, func(ctx context.Context, c *client.Client, out *printer, args []string) error {
		ca, errCA := readIfNamed(*caFile)
		if !cmd.Flags().Changed("endpoint-ca") {
			ca, errCA = authorityOf(ctx, c, args[0])
		}
		secret, errSecret := readIfNamed(*secretFile)
		if err := errors.Join(errCA, errSecret); err != nil {
			return err
		}
		if *secretFile != "" && secret == "" {
			return fmt.Errorf("%s is empty", *secretFile)
		}
		if *newSecret {
			secret = "whsec_" + base64.StdEncoding.EncodeToString([]byte(rand.Text()+rand.Text()))
		}
		registered, err := c.PutEndpoint(ctx, client.Endpoint{Name: args[0], URL: args[1], CA: ca, Secret: secret})
		if err != nil {
			return err
		}
		out.note("The receiver verifies messages with this secret, and any library for Standard Webhooks.")
		return out.line(registered, "%s", registered.Secret)
	})
	return cmd
}

// authorityOf is "" for an endpoint that has none of its own, or is new.
func authorityOf(ctx context.Context, c *client.Client, name string) (string, error) {
	endpoints, err := c.Endpoints(ctx)
	if i := slices.IndexFunc(endpoints, func(e client.Endpoint) bool { return e.Name == name }); i >= 0 {
		return endpoints[i].CA, err
	}
	return "", err
}

func readIfNamed(path string) (string, error) {
	if path == "" {
		return "", nil
	}
	text, err := plaintext.ReadPEM(path) // which suits a secret too
	return strings.TrimSpace(string(text)), err
}

func newEndpointList() *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "List the endpoints", Example: "  fletch endpoint list", Args: exactly(0)}
	withCluster(cmd, func(ctx context.Context, c *client.Client, out *printer, _ []string) error {
		endpoints, err := c.Endpoints(ctx)
		if err != nil {
			return err
		}
		return out.print(endpoints, func(w io.Writer) {
			fmt.Fprintln(w, "NAME\tURL")
			for _, e := range endpoints {
				fmt.Fprintf(w, "%s\t%s\n", e.Name, e.URL)
			}
		})
	})
	return cmd
}

func newEndpointRemove() *cobra.Command {
	cmd := &cobra.Command{Use: "remove NAME", Short: "Remove an endpoint", Example: "  fletch endpoint remove warehouse", Args: exactly(1)}
	withCluster(cmd, func(ctx context.Context, c *client.Client, out *printer, args []string) error {
		found, err := removeListed(ctx, args[0], func(e client.Endpoint) string { return e.Name }, c.Endpoints, c.RemoveEndpoint)
		if err != nil {
			return err
		}
		if !found {
			return hinted(errors.New("no endpoint has that name"), "`fletch endpoint list` shows the names; if you have removed it before, that is now confirmed")
		}
		out.note("Its messages are still tried for a day. `fletch follow-ups drop --all --state pending --for %s` ends that.", args[0])
		return out.line(map[string]string{"removed": args[0]}, "%s is removed", args[0])
	})
	return cmd
}
