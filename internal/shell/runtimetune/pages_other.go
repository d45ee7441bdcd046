//go:build !linux

package runtimetune

type pages struct{}

func (pages) enlarge(uint64) {}

func (pages) reserve(uint64) {}
