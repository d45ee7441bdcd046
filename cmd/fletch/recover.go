package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/halden-market/fletch/client"
)

func init() { commands = append(commands, newRecover) }

const recoveryWarning = `Recovery revives a shelf from its best surviving replica. Nothing can prove that this
replica had the shelf's last writes, so writes that were acknowledged may be lost, and
with their receipts gone they may run again. If the missing voters can be brought
back, do that instead: it loses nothing.`

func newRecover() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "recover SHELF",
		GroupID: groupOperate,
		Short:   "Revive a shelf whose majority is gone for good, at the risk of losing writes",
		Long:    recoveryWarning + "\n\n`fletch status` names the stranded shelves.",
		Example: `  fletch recover 17
  fletch recover 17 --accept-data-loss    # without being asked`,
		Args: exactly(1),
	}
	accepted := cmd.Flags().Bool("accept-data-loss", false, "do not ask for confirmation")
	withCluster(cmd, func(ctx context.Context, c *client.Client, out *printer, args []string) error {
		status, err := c.Status(ctx)
		if err != nil {
			return err
		}
		shelf, err := shelfToRecover(&status, args[0])
		if err != nil {
			return err
		}
		if !*accepted && !confirmRecovery(cmd, &status, shelf) {
			return errors.New("not confirmed, so nothing was changed")
		}
		change, err := c.Recover(ctx, shelf.ID)
		if err != nil {
			return err
		}
		return out.line(change, "%s", change.Detail)
	})
	return cmd
}

func shelfToRecover(status *client.Status, id string) (*client.ShelfStatus, error) {
	i := slices.IndexFunc(status.Shelves, func(s client.ShelfStatus) bool { return fmt.Sprint(s.ID) == id })
	if i < 0 {
		return nil, hinted(fmt.Errorf("there is no shelf %s in use", id), "`fletch status` names the stranded shelves")
	}
	if holder := status.Shelves[i].Holder; holder != "" {
		return nil, fmt.Errorf("shelf %s needs no recovery: %s holds it", id, holder)
	}
	return &status.Shelves[i], nil
}

func confirmRecovery(cmd *cobra.Command, status *client.Status, shelf *client.ShelfStatus) bool {
	words := fmt.Sprint("recover shelf ", shelf.ID)
	fmt.Fprintf(cmd.ErrOrStderr(), "The voters of shelf %d: %s.\n\n%s\n\nType %q to go on: ",
		shelf.ID, describeVoters(status, shelf), recoveryWarning, words)
	typed := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(cmd.InOrStdin()).ReadString('\n')
		typed <- strings.TrimSpace(line)
	}()
	select {
	case line := <-typed:
		return line == words
	case <-cmd.Context().Done():
		return false
	}
}
