package importer

import (
	"context"
	"fmt"
	"os"
	"slices"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/cli/bulk"
	"github.com/halden-market/fletch/internal/shell/statefile"
)

// state is how far an import has come. Rows begin in order, and end in any. They are numbered from 1.
type state struct {
	// Job stands for the rows and what is to be done with them.
	Job string `json:"job"`
	// All rows up to Done have ended, and those up to Reached but for the Unfinished. These are in order, and were all under way at once.
	Done       int   `json:"done"`
	Reached    int   `json:"reached"`
	Unfinished []int `json:"unfinished,omitempty"`
	Counts
	// Cluster is the ID of the one that has had these rows.
	Cluster string `json:"cluster,omitempty"`
	// Last stands in for that where this file or the proxy is of 4fe11fcb, which has no such IDs.
	Last witness `json:"last"`

	path string // "" if it is not saved
}

type witness struct {
	Key     string `json:"key"`
	Version uint64 `json:"version"`
}

// result is that of one row.
type result struct {
	Counts
	witness
}

func resume(ctx context.Context, engine *bulk.Engine, path, job string) (*state, error) {
	s := &state{Job: job, path: path}
	if err := statefile.ReadNamed(path, "job", s); err != nil {
		return nil, err
	}
	if s.Job != job {
		return nil, fmt.Errorf("%s is from an import of other rows, or with other flags: delete it to start from the first row", path)
	}
	s.Reached = max(s.Reached, s.Done) // 4fe11fcb saved only Done
	cluster, err := engine.ClusterID(ctx)
	if err == nil && s.Reached > 0 {
		err = s.checkCluster(ctx, engine.Cluster, cluster)
	}
	if err != nil {
		return nil, err
	}
	s.Cluster = cluster
	return s, s.save()
}

func (s *state) checkCluster(ctx context.Context, c *client.Client, cluster string) error {
	if s.Cluster != "" && cluster != "" {
		if s.Cluster != cluster {
			return fmt.Errorf("%s is from an import into another cluster: name another --progress-file to start from the first row", s.path)
		}
		return nil
	}
	o, err := c.Get(ctx, s.Last.Key)
	if err == nil && o.Version < s.Last.Version {
		return fmt.Errorf("%s says that %s is imported, and this cluster lacks it. If that key has been deleted, write it again until the import has gone on. "+
			"If this is another cluster, name another --progress-file", s.path, s.Last.Key)
	}
	return err
}

func (s *state) ended(number int) bool {
	_, unfinished := slices.BinarySearch(s.Unfinished, number)
	return number <= s.Reached && !unfinished
}

func (s *state) finish(number int, r result) {
	for ; s.Reached < number; s.Reached++ {
		s.Unfinished = append(s.Unfinished, s.Reached+1)
	}
	at, _ := slices.BinarySearch(s.Unfinished, number)
	s.Unfinished = slices.Delete(s.Unfinished, at, at+1)
	s.Done = s.Reached
	if len(s.Unfinished) > 0 {
		s.Done = s.Unfinished[0] - 1
	}
	s.Counts = Counts{s.Created + r.Created, s.Replaced + r.Replaced, s.Same + r.Same, s.Kept + r.Kept, s.Bad}
	s.Last = r.witness
}

func (s *state) save() error {
	if s.path == "" {
		return nil
	}
	return statefile.Write(s.path, s)
}

func (s *state) remove() error {
	if s.path == "" {
		return nil
	}
	return os.Remove(s.path)
}
