//go:build !linux

package runtimetune

type pages struct{}

func (pages) enlarge(uint64) {}

// ReserveHugePages does nothing here.
func ReserveHugePages(int) {}
