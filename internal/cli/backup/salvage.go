package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/backup"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/merge"
	"github.com/halden-market/fletch/internal/shell/api/admin"
)

// maxLostNames bounds the names in a salvage's report.
const maxLostNames = 20_000

// ReadFolder reads the data folder of a proxy that has stopped.
type ReadFolder func(dir string) (*atlas.Atlas, []replica.Saved, error)

// Losses is what a salvage knows to be missing.
type Losses struct {
	// Shelves have no replica in any of the folders.
	Shelves []object.ShelfID `json:"shelves"`
	// Outdated shelves have replicas only in folders that stopped while the cluster went on. Names that they created since may be in no list.
	Outdated []object.ShelfID `json:"outdated_shelves"`
	// Names were in use, and have no copy. Those whose bucket is lost too are in no list.
	Names     []object.Key `json:"names"`
	NameCount int          `json:"name_count"`
	// BlankBuckets counts the buckets of which no copy is left.
	BlankBuckets int `json:"blank_buckets"`
}

// salvage is the best replicas of the folders that have been read so far. Only one folder is in memory at a time.
type salvage struct {
	spool  *spool
	newest *atlas.Atlas
	best   map[object.ShelfID]*merge.Remnant
	erased *erasedCopies
	// keptUntil has, for each shelf, the newest atlas of any folder with a replica of it.
	keptUntil map[object.ShelfID]atlas.Version
}

// Salvage makes a backup of what some proxies' folders have, for a cluster that has lost most of its roll.
// The backup has no tokens, since the rest of that cluster may still run, and nothing may be good for both.
// It has no time either: each log ends at a moment of its own, which it does not record.
func Salvage(ctx context.Context, dirs []string, read ReadFolder, dest Store) (*Manifest, *Losses, error) {
	if err := dest.Prepare(ctx); err != nil {
		return nil, nil, err
	}
	spool, err := newSpool("")
	if err != nil {
		return nil, nil, err
	}
	defer spool.close()
	s := &salvage{spool: spool, best: map[object.ShelfID]*merge.Remnant{}, keptUntil: map[object.ShelfID]atlas.Version{}}
	if s.erased, err = readErasures(dirs); err != nil {
		return nil, nil, err
	}
	for _, dir := range dirs {
		a, replicas, err := read(dir)
		if err == nil {
			err = errors.Join(ctx.Err(), s.add(dir, a, replicas))
		}
		if err != nil {
			return nil, nil, fmt.Errorf("%s: %w", dir, err)
		}
	}
	if s.newest.Restore.UnderWay() {
		return nil, nil, errors.New("this cluster's own restore had not finished: restore that backup into a new cluster")
	}
	if err := dest.Claim(ctx); err != nil {
		return nil, nil, err
	}
	return s.write(ctx, dest)
}

func (s *salvage) add(dir string, a *atlas.Atlas, replicas []replica.Saved) error {
	if s.newest != nil && !bytes.Equal(a.Proxy(1).PublicKey, s.newest.Proxy(1).PublicKey) {
		return errors.New("it belongs to another cluster than the folders before it")
	}
	if s.newest == nil || a.Version > s.newest.Version {
		s.newest = a
	}
	for i := range replicas {
		saved := &replicas[i]
		id := object.ShelfID(saved.Group)
		if id == 0 || saved.Snapshot == nil {
			continue
		}
		s.keptUntil[id] = max(s.keptUntil[id], a.Version)
		if best := s.best[id]; best != nil && !merge.LogOf(saved).Outranks(best.Log) {
			continue
		}
		part, remnant, err := merge.Salvaged(saved, a.Past)
		if err != nil {
			return err
		}
		pages, err := s.spoolPart(part, s.erased.replace(id, dir))
		if err != nil {
			return err
		}
		remnant.Read = s.spool.reader(pages, newMeter(nil, "", 0))
		s.best[id] = remnant
	}
	return nil
}

func (s *salvage) spoolPart(part *backup.Part, see func(*backup.Entry)) (pages []extent, err error) {
	for from := 0; from < part.Summary().Entries; {
		page := part.Page(from)
		for i := range page.Entries {
			see(&page.Entries[i])
		}
		encoded, err := page.MarshalMsg(nil)
		if err != nil {
			return nil, err
		}
		at, err := s.spool.add(encoded)
		if err != nil {
			return nil, err
		}
		pages = append(pages, at)
		from += len(page.Entries)
	}
	return pages, nil
}

func (s *salvage) write(ctx context.Context, dest Store) (*Manifest, *Losses, error) {
	a, losses := s.newest, &Losses{Shelves: []object.ShelfID{}, Outdated: []object.ShelfID{}, Names: []object.Key{}}
	for i := range a.Shelves {
		shelf := &a.Shelves[i]
		switch inUse := shelf.State != atlas.Creating && !shelf.Ended() || shelf.Recovering(); {
		case !inUse:
		case s.best[shelf.ID] == nil:
			losses.Shelves = append(losses.Shelves, shelf.ID)
		case s.keptUntil[shelf.ID] < a.Version:
			losses.Outdated = append(losses.Outdated, shelf.ID)
		}
	}
	var remnants []*merge.Remnant
	for _, id := range slices.Sorted(maps.Keys(s.best)) {
		remnants = append(remnants, s.best[id])
	}
	whole := merge.NewSalvage(a, remnants)
	losses.BlankBuckets = whole.BlankBuckets(a)
	whole.Add(&backup.Summary{Highest: a.Restore.Floor, Used: a.Restore.Used})
	// Any ID of the old cluster may have run on a lost disk, and left its effects on one that is here.
	whole.Used.Epoch = atlas.RestoredEpoch(merge.Floor(whole.Highest))
	regions := slices.Concat(whole.Regions(), a.Restore.Regions)
	for _, region := range a.Regions {
		regions = append(regions, region.Name)
	}
	setup := a.Setup()
	setup.Tokens = nil
	w := newWriter(ctx, dest, &Manifest{Shelves: len(remnants), RestoreSpec: client.RestoreSpec{
		ClusterVersion: int(a.Format.Lifted().Required), HighestVersion: uint64(whole.Highest), UsedIDs: describeDates(whole.Used),
		Regions: slices.Compact(slices.Sorted(slices.Values(regions))), Setup: admin.DescribeSetup(setup, false),
	}})
	lost := func(key object.Key) {
		if losses.NameCount++; losses.NameCount <= maxLostNames {
			losses.Names = append(losses.Names, key)
		}
	}
	manifest, err := w.finish(whole.Merge(s.erased.without(a.Erasures, w.add, lost), lost))
	return manifest, losses, err
}
