// Package e2e tests Fletch from the outside: real processes, sockets and disks,
// through the public API and the fletch command alone.
//
// The tests build the program themselves. GOFLAGS=-race gives the proxies the
// race detector too. With -short, only those in shortTests run.
package e2e
