package client

import (
	"errors"
	"net/url"
	"regexp"
	"strings"
)

// changesKind is the event that has patches to the last states of some keys. openapi.yaml has its format.
const changesKind EventKind = "changes"

// plainKeys is the most that are named one by one, which keeps a short URL easy to read. More are put in groups.
const plainKeys = 64

// keyParts cuts a key's last segment from its folder and its region.
var keyParts = regexp.MustCompile(`^([\w.:/-]*/)?([\w.:-]*)(@[\w.:-]*)?$`)

// unescaper leaves unescaped what may be, since the line of a request is limited.
var unescaper = strings.NewReplacer("%2F", "/", "%3A", ":", "%40", "@")

func watchPath(keys []string) string {
	path := []byte("/v1/watch?lease=true&changes=true")
	var last []string
	for _, key := range keys {
		var parts []string
		if len(keys) > plainKeys {
			parts = keyParts.FindStringSubmatch(key)
		}
		switch {
		case parts == nil:
			path = append(path, "&key="+unescaper.Replace(url.QueryEscape(key))...)
		case last != nil && last[1] == parts[1] && last[3] == parts[3]:
			path = append(path[:len(path)-len(")"+parts[3])], ","+parts[2]+")"+parts[3]...)
		default:
			path = append(path, "&keys="+parts[1]+"("+parts[2]+")"+parts[3]...)
		}
		last = parts
	}
	return string(path)
}

// takeChanges takes each change of an event as the whole state that it stands for.
func (w *watch) takeChanges(data []byte, last *lease) error {
	r := changeReader{rest: data}
	for place := uint64(0); len(r.rest) > 0; place++ {
		place += r.number()
		if place >= uint64(len(w.names)) {
			return errChange
		}
		key := w.keys[w.names[place]]
		version := key.version + r.number()
		value := r.patch(key.value)
		if r.failed || !key.stated || len(key.value) == 0 {
			return errChange
		}
		w.setBehind(w.behind || last.ended())
		w.take(Event{Kind: Changed, Object: Object{Key: w.names[place], Version: version, Value: value}})
	}
	return nil
}

var errChange = errors.New("a change does not fit the last state")

// changeReader gives zeros once it has failed.
type changeReader struct {
	rest   []byte
	failed bool
}

func (r *changeReader) number() (n uint64) {
	const base, zero, finalZero = 47, '!', 'P'
	for i, digit := range r.rest {
		if digit >= finalZero {
			r.rest = r.rest[i+1:]
			return n*base + uint64(digit-finalZero)
		}
		n = n*base + uint64(digit-zero)
	}
	r.rest, r.failed = nil, true
	return 0
}

// cut takes the first n bytes off a text.
func (r *changeReader) cut(text *[]byte, n uint64) (first []byte) {
	if n > uint64(len(*text)) {
		r.rest, r.failed = nil, true
		return nil
	}
	first, *text = (*text)[:n], (*text)[n:]
	return first
}

func (r *changeReader) patch(old []byte) []byte {
	value := make([]byte, 0, len(old)+8) // most changes are a few digits
	for edits := r.number(); edits > 0 && !r.failed; edits-- {
		value = append(value, r.cut(&old, r.number())...)
		size := r.number()
		drop := size / 2
		if size%2 == 1 {
			drop = r.number()
		}
		r.cut(&old, drop)
		value = append(value, r.cut(&r.rest, size/2)...)
	}
	return append(value, old...)
}
