// Package client is the Go client of Fletch.
package client
