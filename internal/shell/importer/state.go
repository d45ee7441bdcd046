package importer

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/shell/statefile"
)

// state is how far an import has come. Rows end in any order, so it counts only those up to the first that has not.
type state struct {
	// Job stands for the rows and what is to be done with them.
	Job  string `json:"job"`
	Done int    `json:"done"`
	Counts
	// Cluster is the ID of the one that has had these rows.
	Cluster string `json:"cluster,omitempty"`
	// Last stands in for that where this file or the proxy is of 4fe11fcb, which has no such IDs.
	Last witness `json:"last"`

	path    string         // "" if it is not saved
	ahead   map[int]result // by the row's number, from 1
	savedAt time.Time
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

func resume(ctx context.Context, c *client.Client, path, job string) (*state, error) {
	s := &state{Job: job, path: path}
	if _, err := statefile.Read(path, s); err != nil {
		return nil, err
	}
	if s.Job != job {
		return nil, fmt.Errorf("%s is from an import of other rows, or with other flags: delete it to start from the first row", path)
	}
	cluster, err := whenThereIsRoom(ctx, func() (string, error) { return c.ClusterID(ctx) })
	if err == nil && s.Done > 0 {
		err = s.checkCluster(ctx, c, cluster)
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

func (s *state) finish(number int, r result) error {
	if s.ahead == nil {
		s.ahead = map[int]result{}
	}
	s.ahead[number] = r
	for next, ended := s.ahead[s.Done+1]; ended; next, ended = s.ahead[s.Done+1] {
		s.Done++
		delete(s.ahead, s.Done)
		s.Counts = Counts{s.Created + next.Created, s.Replaced + next.Replaced, s.Same + next.Same, s.Kept + next.Kept, s.Bad}
		s.Last = next.witness
	}
	if time.Since(s.savedAt) < time.Second {
		return nil
	}
	return s.save()
}

func (s *state) save() error {
	s.savedAt = time.Now()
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
