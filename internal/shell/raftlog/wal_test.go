package raftlog

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// The file's size no longer orders a write's sectors, since its room is there already.
func TestAnySectorsOfTheLastWriteMayBeMissing(t *testing.T) {
	const sector = 512
	r, disk := rand.New(rand.NewPCG(1, 1)), vfs.NewCrashableMem()
	d := start(t, Config{Dir: "/data", FS: disk, asLog: throughModelRing})
	defer d.close(t)
	for index := uint64(1); index <= 15; index++ {
		before := powerOff(disk)
		check(t, d.write(entry(index, r.IntN([]int{2 * sector, walBlock / 2, 3 * walBlock}[index%3]))))
		path, log, err := readNewestLog(disk, "/data/log")
		check(t, err)
		old, err := readFile(before, path)
		if err != nil {
			continue // Pebble has begun another log for this write
		}
		for _, lostIn := range []int{2, 2, 10, 10, 100} {
			torn := append(bytes.Clone(old), make([]byte, len(log.data)-len(old))...)
			for at := 0; at < len(torn); at += sector {
				if r.IntN(lostIn) > 0 {
					copy(torn[at:], log.data[at:at+sector])
				}
			}
			cut := powerOff(before)
			file, err := cut.Create(path, vfs.WriteCategoryUnspecified)
			check(t, err)
			_, err = file.Write(torn)
			check(t, err)
			check(t, file.Close())
			if last := lastEntry(reopen(t, cut)); last < index-1 {
				t.Fatalf("write %d was torn, and the log ends at %d", index, last)
			}
		}
	}
}
