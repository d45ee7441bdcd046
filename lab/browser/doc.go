// Package browser tests the pages that Fletch serves, in a real browser.
package browser
