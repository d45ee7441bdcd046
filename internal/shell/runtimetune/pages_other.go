//go:build !linux

package runtimetune

type pages struct{}

func (pages) enlarge() {}

// ReserveHugePages does nothing here.
func ReserveHugePages(int) {}
