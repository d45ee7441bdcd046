package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/halden-market/fletch/client"
)

const awaitedProxyAdvice = "A proxy that has been up since the recovery began, if only for a moment, is awaited until it returns. " +
	"If one is gone for good, `fletch remove --force` gives up its disk, which MAY LOSE objects."

// recoveryWatch follows recoveries to their end, or to a plan that needs approval.
type recoveryWatch struct {
	c        *client.Client
	out      *printer
	reviews  bool   // a plan is what the operator has asked for
	approved uint32 // the plan that she has approved, or 0
}

// approve takes only the plan of the shelves that are named, so that a mistyped number publishes nothing.
func (w recoveryWatch) approve(ctx context.Context, ids []uint32, inUse []client.ShelfStatus) error {
	if len(inUse) > 0 {
		return hinted(fmt.Errorf("shelf %d has not been given up, so it has no plan", inUse[0].ID), fmt.Sprintf("`fletch recover %d --review` makes one", inUse[0].ID))
	}
	for _, id := range ids {
		if r, err := w.c.Recovery(ctx, id); err != nil {
			return err
		} else if r.Successor != w.approved {
			return hinted(fmt.Errorf("%d is not the current plan for shelf %d", w.approved, id), fmt.Sprintf("`fletch recover %d --review` shows that", id))
		}
	}
	if _, err := w.c.ApproveRecovery(ctx, w.approved); err != nil {
		return err
	}
	return w.report(ctx, ids)
}

// report prints one report for each successor, which is usually one in all.
func (w recoveryWatch) report(ctx context.Context, ids []uint32) error {
	reported := map[uint32]bool{}
	for _, id := range ids {
		r, err := w.await(ctx, id)
		if err == nil && !reported[r.Successor] {
			reported[r.Successor] = true
			err = w.out.print(r, func(to io.Writer) { describeRecovery(to, &r) })
		}
		if err == nil && r.Done && w.reviews {
			err = fmt.Errorf("it is too late for a review: the recovery of shelf %d has been published", id)
		}
		if err == nil && !r.Done && !w.reviews {
			err = hinted(fmt.Errorf("nothing is revived until plan %d is approved", r.Successor), approval(&r))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func approval(r *client.Recovery) string {
	command := "fletch recover"
	for _, s := range r.Shelves {
		command += fmt.Sprint(" ", s.ID)
	}
	return fmt.Sprintf("`%s --approve %d` publishes it", command, r.Successor)
}

func (w recoveryWatch) await(ctx context.Context, id uint32) (client.Recovery, error) {
	const patience = 20 * time.Second
	c, out, began := w.c, w.out, time.Now()
	for said := ""; ; {
		r, err := c.Recovery(ctx, id)
		if r.Done || r.AwaitsApproval && r.Successor != w.approved || err != nil && !unheardOf(err) { // another proxy may hear of it a moment later
			return r, err
		}
		// The first few seconds may be no more than a voter's restart.
		if len(r.Unfenced) > 0 && time.Since(began) > patience {
			return r, unfencedError(r.Unfenced)
		}
		if len(r.BetterLogs) > 0 && time.Since(began) > patience {
			return r, heldPlanError(&r)
		}
		if r.Successor == 0 && len(r.AwaitedShelves) > 0 {
			if err := w.unapprovedBefore(ctx, id); err != nil {
				return r, err
			}
		} else if err == nil && r.Successor == 0 && time.Since(began) > patience {
			return r, hinted(errors.New("the recovery has begun, but too few proxies are up for a successor"),
				"start or join proxies until three regions have one; the recovery then goes on by itself")
		}
		if news := fmt.Sprintf("Waiting for shelves %v and proxies %v.", r.AwaitedShelves, r.AwaitedProxies); len(r.AwaitedShelves)+len(r.AwaitedProxies) > 0 {
			if time.Since(began) > patience { // a neighbour that has waited for this shelf takes a moment to go on
				if err := obstacleToRecovery(ctx, c, &r); err != nil {
					return r, err
				}
			}
			if news != said {
				said = news
				out.note("%s", news)
				if len(r.AwaitedProxies) > 0 && len(r.BetterLogs) == 0 {
					out.note("%s", awaitedProxyAdvice)
				}
			}
		}
		select {
		case <-time.After(500 * time.Millisecond):
		case <-ctx.Done():
			return r, hinted(ctx.Err(), fmt.Sprintf("the recovery goes on; `fletch recover %d` shows how it ends", id))
		}
	}
}

// unapprovedBefore finds a plan for other shelves that holds up the recovery of one, since only the operator can end that wait.
func (w recoveryWatch) unapprovedBefore(ctx context.Context, id uint32) error {
	status, _ := w.c.Status(ctx) // it is asked again in a moment
	for _, other := range status.Recovering {
		if r, _ := w.c.Recovery(ctx, other); r.AwaitsApproval {
			return hinted(fmt.Errorf("shelf %d has been given up, and gets no plan until plan %d of other shelves is approved", id, r.Successor), approval(&r))
		}
	}
	return nil
}

// unfencedError names only those shelves in its command, since the flag would give up the survivors of others too.
func unfencedError(shelves []uint32) error {
	return hinted(fmt.Errorf("the recovery has begun, but shelves %v may still be serving, since none of their voters answers", shelves),
		fmt.Sprintf("start one of those voters, or make sure that all have stopped for good and run `fletch recover %s --assume-stopped`, with no other shelf. "+
			"That gives up their disks and MAY LOSE every object", strings.Trim(fmt.Sprint(shelves), "[]")))
}

func heldPlanError(r *client.Recovery) error {
	return hinted(fmt.Errorf("plan %d is held: proxies %v have better logs than it was made from, but it may have the only copy of the logs of %v",
		r.Successor, r.BetterLogs, r.AwaitedProxies),
		fmt.Sprintf("start %v with their disks, and a new plan uses all the logs. If they are gone for good, `fletch remove --force` them. "+
			"The next plan then has the better logs, and what this one has of theirs", r.AwaitedProxies))
}

// obstacleToRecovery finds a stranded shelf that the successor waits for, since only the operator can end that wait.
func obstacleToRecovery(ctx context.Context, c *client.Client, r *client.Recovery) error {
	status, _ := c.Status(ctx)
	for _, shelf := range status.Shelves {
		if !shelf.Stranded || !slices.Contains(r.AwaitedShelves, shelf.ID) {
			continue
		}
		hint := fmt.Sprintf("bring that shelf's voters back, or run `fletch recover %d`", shelf.ID)
		for _, o := range status.Outages {
			switch stops := slices.Contains(o.Groups, shelf.ID); {
			case stops && o.Cause == "no_partner":
				hint = "that shelf only waits for another: mend the one that `fletch status` names, and run this again"
			case stops && o.Cause == "old_disks":
				hint = "`fletch status` says what cures that shelf, which may need only its disks confirmed; then run this again"
			}
		}
		return hinted(fmt.Errorf("the recovery has begun, but cannot end while shelf %d is stranded too", shelf.ID), hint)
	}
	return nil
}

func describeRecovery(w io.Writer, r *client.Recovery) {
	if r.AwaitsApproval {
		fmt.Fprintf(w, "This is PLAN %d. None of it has taken effect. Once it is approved, the report will be:\n\n", r.Successor)
	}
	describeKeyList(w, "revived", r.Revived)
	describeKeyList(w, "absent", r.Absent)
	describeKeyList(w, "lost", r.Lost)
	for _, s := range r.Shelves {
		if s.Survivor == "" {
			fmt.Fprintf(w, "Shelf %d had no surviving replica. Shelf %d is its successor.\n", s.ID, r.Successor)
		} else {
			fmt.Fprintf(w, "Shelf %d was revived as shelf %d, from the log of %s up to entry %d of term %d.\n", s.ID, r.Successor, s.Survivor, s.Index, s.Term)
		}
	}
	fmt.Fprintf(w, `
What could not be proved:
- %d objects were revived. Each may lack its latest writes, and so disagree with objects that were written with it.
- %d names are absent, as they last were seen. Each may have been created since.
- %d names are LOST: they had a later state than any that was found, and are now absent.
- %d name buckets were rebuilt. A name that was created on these shelves or came to them, unknown to every survivor, is lost and in no list.
- Receipts may be missing. On all these names, an operation ID gets its receipt or 410, and never runs, if it is dated up to %s, is of an earlier epoch, or has none.
`, r.Revived.Count, r.Absent.Count, r.Lost.Count, r.Buckets, r.Horizon.Format(time.RFC3339Nano))
	for _, s := range r.Shelves {
		if len(s.InheritedFrom) > 0 {
			fmt.Fprintf(w, "- Shelf %d had taken over from shelves %v, or may have. If its survivor missed that, their objects are lost and in no list, HOWEVER OLD.\n", s.ID, s.InheritedFrom)
		}
	}
	if r.BlankBuckets > 0 {
		fmt.Fprintf(w, "- No copy is known of %d of those buckets. Their names may be lost and in no list, HOWEVER OLD: check all keys against a backup.\n", r.BlankBuckets)
	}
	if r.Incomplete {
		fmt.Fprintln(w, "- This report may be INCOMPLETE, since an earlier plan may have been published, and its shelf was recovered in its turn. "+
			"The names that it touched are listed, but one that it lost and that has been written since counts as revived.")
	}
	if r.AwaitsApproval {
		fmt.Fprintf(w, "\n%s. If you can start a voter with a better log, do that first: a new plan then replaces this one.\n", approval(r))
	}
}

func describeKeyList(w io.Writer, fate string, list client.KeyList) {
	for _, key := range list.Keys {
		fmt.Fprintf(w, "%s\t%s\n", fate, key)
	}
	if more := list.Count - len(list.Keys); more > 0 {
		fmt.Fprintf(w, "%s\t(%d more, in the logs of the successor's voters)\n", fate, more)
	}
}
