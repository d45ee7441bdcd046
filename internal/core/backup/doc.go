// Package backup takes a consistent cut of a running cluster, and loads one into a new cluster.
//
// It promises that a cut is the cluster at one moment after it was announced, and that
// one which lacks anything, or may not be one moment, is an error. None of that depends on clocks.
//
// The atlas announces a cut under a number, and each shelf logs a marker with it. Markers fit
// together because messages carry their numbers, and because the shelves wait
// for each other there (custody/marker.go). Every replica keeps its
// shelf's contents at the marker, as a part (part.go), and any of them can hand that out. So a failover
// costs a backup nothing. Whoever takes the backup asks the atlas which parts it needs,
// fetches them, and merges them (package merge).
//
// A restore creates each object on the shelf of its bucket, while the cluster serves nothing (load.go).
package backup
