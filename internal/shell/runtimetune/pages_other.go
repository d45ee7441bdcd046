//go:build !linux

package runtimetune

type pages struct{ supply }

func newPages(uint64) *pages { return new(pages) }

func (p *pages) tend(limit uint64) { p.fetched.Store(limit) }

// ReserveHugePages does nothing here.
func ReserveHugePages(int) {}
