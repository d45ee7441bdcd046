package crowd

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"sync"
	"time"
	"unique"

	"github.com/halden-market/fletch/internal/watchcursor"
)

// tape is all that one stream brought. A crowd has millions of changes a second, which its
// phones would share and the lab cannot. So it only records, and rebuilds the states afterwards.
type tape struct {
	began time.Time
	parts []part
}

// part is an event or a heartbeat. Most are the same for many streams.
type part struct {
	text unique.Handle[string]
	age  time.Duration // of the stream, when it came
}

// record reads until the stream ends. It calls served once so many whole states have come.
func (t *tape) record(stream io.Reader, states int, served func()) {
	parts := bufio.NewScanner(stream)
	parts.Split(func(data []byte, _ bool) (int, []byte, error) {
		if text, _, found := bytes.Cut(data, []byte("\n\n")); found {
			return len(text) + 2, text, nil
		}
		return 0, nil, nil
	})
	for t.began = time.Now(); parts.Scan(); {
		t.parts = append(t.parts, part{unique.Make(string(parts.Bytes())), time.Since(t.began)})
		if states > 0 && bytes.HasPrefix(parts.Bytes(), []byte("event: object")) {
			states--
			if states == 0 {
				served()
			}
		}
	}
}

// sighting is when a watcher got a version.
type sighting struct {
	version uint64
	at      time.Time
}

// view is what one watcher has been shown.
type view struct {
	shown    shown
	versions []uint64
	values   [][]byte
	seen     [][]sighting // of each block, if her lag is measured
	stales   int          // what a client would have told her
}

func newView(all shown) *view {
	return &view{shown: all, versions: make([]uint64, len(all)), values: make([][]byte, len(all))}
}

// shown has the value of each version of each block that any watcher has been shown.
type shown []sync.Map

// see takes a state, and keeps nothing of the slice.
func (v *view) see(block int, version uint64, value []byte, at time.Time) error {
	others, known := v.shown[block].Load(version)
	if !known {
		others, _ = v.shown[block].LoadOrStore(version, bytes.Clone(value))
	}
	switch {
	case version <= v.versions[block]:
		return fmt.Errorf("version %d of block %d came after %d", version, block, v.versions[block])
	case !bytes.Equal(value, others.([]byte)):
		return fmt.Errorf("version %d of block %d was shown as %s and as %s", version, block, value, others)
	}
	v.versions[block], v.values[block] = version, others.([]byte)
	if v.seen != nil {
		v.seen[block] = append(v.seen[block], sighting{version, at})
	}
	return nil
}

// play shows a view what a tape has. It follows openapi.yaml, and shares no code with the clients.
func (t *tape) play(v *view, blocks map[string]int) (err error) {
	leaseEnds := watchcursor.LiveFor
	for i := 0; i < len(t.parts) && err == nil; i++ {
		p, at := t.parts[i], t.began.Add(t.parts[i].age)
		if p.age > leaseEnds {
			v.stales++
			leaseEnds = time.Hour
		}
		switch kind, data, _ := strings.Cut(p.text.Value(), "\ndata: "); kind {
		case "event: object":
			key, rest, _ := strings.Cut(strings.TrimPrefix(data, `{"key":"`), `","version":`)
			digits, value, _ := strings.Cut(strings.TrimSuffix(rest, "}"), `,"value":`)
			version, _ := strconv.ParseUint(digits, 10, 64) // see refuses 0
			err = v.see(blocks[key], version, []byte(value), at)
		case "event: changes":
			err = v.change(data, at)
		case "event: stale":
			v.stales++
		default:
			leaseEnds = leaseIn(kind, leaseEnds)
		}
	}
	return err
}

// leaseIn is the end of the lease that a text grants, if it is a heartbeat. Those of the first release name none.
func leaseIn(text string, otherwise time.Duration) time.Duration {
	var age, ends time.Duration
	switch n, _ := fmt.Sscanf(text, ": %d %d", &age, &ends); n {
	case 1:
		return age*time.Millisecond + 3*time.Second
	case 2:
		return ends * time.Millisecond
	}
	return otherwise
}

func (v *view) change(data string, at time.Time) (err error) {
	defer func() {
		if recover() != nil { // an index was out of range
			err = errors.New("a change does not fit its state")
		}
	}()
	number := func() (n int) {
		for ; data[0] < 'P'; data = data[1:] {
			n = n*47 + int(data[0]-'!')
		}
		n, data = n*47+int(data[0]-'P'), data[1:]
		return n
	}
	var value []byte
	for block := 0; data != "" && err == nil; block++ {
		block += number()
		version, old := v.versions[block]+uint64(number()), v.values[block]
		value = value[:0]
		for range number() {
			keep, size := number(), number()
			add, drop := size/2, size/2
			if size%2 == 1 {
				drop = number()
			}
			value = append(append(value, old[:keep]...), data[:add]...)
			old, data = old[keep+drop:], data[add:]
		}
		value = append(value, old...)
		err = v.see(block, version, value, at)
	}
	return err
}
