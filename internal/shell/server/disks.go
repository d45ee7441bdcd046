package server

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/shell/diagnosis"
	"github.com/halden-market/fletch/internal/shell/pki"
)

// DiskReview is what an operator sees before she confirms disks, and the processes of which that is true.
type DiskReview struct {
	diagnosis.Review
	Runs node.Runs
}

// RequestDiskReview has the proxy that runs on a data folder find the disks that the cluster waits for.
func RequestDiskReview(ctx context.Context, dir string) (*DiskReview, error) {
	return askDesk(ctx, dir, tokenRequest{Hash: pki.Hash(rand.Text()), ReviewDisks: true})
}

// Confirm says that the disks of the Unsure are current, unless their proxies have restarted since the review.
func (r *DiskReview) Confirm(ctx context.Context, dir string) error {
	return requestConfirmation(ctx, dir, r.Unsure, r.Runs)
}

// RequestDiskConfirmation tells the proxy that runs on a data folder that the disks of some proxies are current.
func RequestDiskConfirmation(ctx context.Context, dir string, names ...string) error {
	return requestConfirmation(ctx, dir, names, nil)
}

func requestConfirmation(ctx context.Context, dir string, names []string, reviewed node.Runs) error {
	_, err := askDesk(ctx, dir, tokenRequest{Name: strings.Join(names, " "), Hash: pki.Hash(rand.Text()), ConfirmDisk: true, Reviewed: reviewed})
	return err
}

// reviewDisks finds the runs first. So what it then finds is true of those, or of later ones, which the operator's word will not reach.
func (s *server) reviewDisks() (*DiskReview, error) {
	runs, _ := ask(s.loop, unlimited, func(done func(node.Runs)) { s.core.ReviewDisks(done) })
	if runs == nil {
		return nil, errors.New("this proxy is busy with another such command, or is stopping")
	}
	review := &DiskReview{s.surveyDisks(), runs}
	review.Unsure = slices.DeleteFunc(review.Unsure, func(name string) bool { return runs[name] == 0 })
	return review, nil
}

func (s *server) surveyDisks() diagnosis.Review {
	return diagnosis.ReviewDisks(s.Atlas(), s.self, new(s.Stats()), s.AskReplicas)
}

func (s *server) confirmDisks(names []string, reviewed node.Runs, asked time.Duration) error {
	const timeout = tokenRequestLife / 2
	if slices.Equal(names, []string{s.Atlas().Proxy(s.self).Name}) && reviewed == nil { // a first proxy's is quick
		s.ConfirmDisk()
	} else if err := problemOf(s.changeAtlas(timeout, func(done func(node.CommandResult)) { s.core.ConfirmDisks(names, reviewed, asked, timeout, done) })); err != nil {
		return err
	}
	if objection := s.surveyDisks().Objection(names...); objection != "" {
		return errors.New("the disks are confirmed, but " + objection)
	}
	return nil
}
