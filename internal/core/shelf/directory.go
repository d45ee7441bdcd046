package shelf

import (
	"encoding/binary"
	"slices"
	"sort"

	"github.com/halden-market/fletch/internal/core/object"
)

// Directory maps a bucket's names to places, in order. The zero value is empty.
//
// There is an entry for every object, so an entry is only its bytes: the name's length, the name, the
// shelf and the moves. A B-tree of strings would take three times as much.
//
// Invariants:
//   - No page is empty, and the entries ascend within pages and from one page to the next.
//   - A page never changes. It is replaced, so copies of a directory can share it.
type Directory struct {
	pages [][]byte
}

// pageBytes is the size from which a page is split. A search reads through a page, and a change copies it.
const pageBytes = 512

// cursor is at an entry of a directory or, if it is not valid, just after a page's last.
type cursor struct {
	pages      [][]byte
	page       int
	start, end int        // of the entry, in its page
	key        object.Key // a part of the page, and not a copy
	place      object.Place
}

func (c *cursor) valid() bool { return c.end > c.start }

// step goes to the next entry of the same page.
func (c *cursor) step() {
	c.start = c.end
	page := c.pages[c.page]
	if c.end == len(page) {
		return
	}
	number := func() uint64 {
		n, size := binary.Uvarint(page[c.end:])
		c.end += size
		return n
	}
	length := int(number())
	c.key = keyIn(page[c.end : c.end+length])
	c.end += length
	c.place.Shelf = object.ShelfID(number())
	c.place.Moves = object.Moves(number())
}

// next goes to the next entry of any page.
func (c *cursor) next() {
	c.step()
	if !c.valid() && c.page+1 < len(c.pages) {
		*c = cursor{pages: c.pages, page: c.page + 1}
		c.step()
	}
}

func appendEntry(page []byte, key object.Key, place object.Place) []byte {
	page = append(binary.AppendUvarint(page, uint64(len(key))), key...)
	return binary.AppendUvarint(binary.AppendUvarint(page, uint64(place.Shelf)), uint64(place.Moves))
}

// first is at the first entry of a page.
func (d *Directory) first(page int) cursor {
	c := cursor{pages: d.pages, page: page}
	if page < len(d.pages) {
		c.step()
	}
	return c
}

// find goes to a name's entry, or else to where that would be inserted.
func (d *Directory) find(key object.Key) (c cursor, found bool) {
	c = d.first(sort.Search(len(d.pages)-1, func(page int) bool { return d.first(page+1).key > key }))
	for c.valid() && c.key < key {
		c.step()
	}
	return c, c.valid() && c.key == key
}

// seek goes to the first entry that is not before a name.
func (d *Directory) seek(key object.Key) cursor {
	c, _ := d.find(key)
	if !c.valid() {
		return d.first(c.page + 1)
	}
	return c
}

func (d *Directory) get(key object.Key) (place object.Place, found bool) {
	if c, found := d.find(key); found {
		return c.place, true
	}
	return place, false
}

func (d *Directory) set(key object.Key, place object.Place) {
	if len(d.pages) == 0 {
		d.pages = [][]byte{appendEntry(nil, key, place)}
		return
	}
	c, found := d.find(key)
	if !found {
		c.end = c.start
	}
	d.put(c, key, place)
}

// advance is set for a name that has an entry with fewer moves, and otherwise does nothing.
func (d *Directory) advance(key object.Key, place object.Place) {
	if c, found := d.find(key); found && c.place.Moves < place.Moves {
		d.put(c, key, place)
	}
}

func (d *Directory) put(c cursor, key object.Key, place object.Place) {
	var entry [64]byte
	d.replace(c, appendEntry(entry[:0], key, place))
}

func (d *Directory) delete(key object.Key) {
	if c, found := d.find(key); found {
		d.replace(c, nil)
	}
}

// replace puts some bytes in the place of a cursor's.
func (d *Directory) replace(c cursor, entry []byte) {
	old := d.pages[c.page]
	page := slices.Concat(old[:c.start], entry, old[c.end:])
	d.pages[c.page] = page
	switch {
	case len(page) == 0:
		d.pages = slices.Delete(d.pages, c.page, c.page+1)
	case len(page) > pageBytes:
		middle := d.first(c.page)
		for middle.start == 0 || middle.end < len(page)/2 {
			middle.step()
		}
		d.pages = slices.Replace(d.pages, c.page, c.page+1, slices.Clone(page[:middle.start]), slices.Clone(page[middle.start:]))
	}
}

// All yields the entries in ascending order of name.
func (d *Directory) All(yield func(object.Key, object.Place) bool) {
	c := d.first(0)
	for c.valid() && yield(clone(c.key), c.place) {
		c.next()
	}
}

// Arrows lists the entries in ascending order of name.
func (d *Directory) Arrows() (arrows []object.Arrow) {
	for key, place := range d.All {
		arrows = append(arrows, object.Arrow{Key: key, Place: place})
	}
	return arrows
}

// Size is the bytes of the entries.
func (d *Directory) Size() (bytes int) {
	for _, page := range d.pages {
		bytes += len(page)
	}
	return bytes
}

func (d *Directory) clone() Directory { return Directory{slices.Clone(d.pages)} }

// directoryOf takes entries in ascending order of name.
func directoryOf(arrows []object.Arrow) (d Directory) {
	var page []byte
	for i, a := range arrows {
		page = appendEntry(page, a.Key, a.Place)
		if len(page) >= pageBytes/2 || i == len(arrows)-1 {
			d.pages = append(d.pages, slices.Clone(page))
			page = page[:0]
		}
	}
	return d
}
