package main

import (
	"errors"
	"fmt"

	"github.com/spf13/pflag"

	"github.com/halden-market/fletch/lab/workload"
)

// shopFlags say which procedures the shoppers use.
type shopFlags struct {
	name       string
	allotments workload.Allotments
}

func (f *shopFlags) add(set *pflag.FlagSet) {
	// For what these switches gain and why they are off, see library/allot and workload.Allotments.
	set.StringVar(&f.name, "shop", workload.Exact, "exact; allotted, in which sales use allotments; plain, without expiry, time or shoppers' tokens; or finding, a plain one whose checkouts use ctx.need")
	set.BoolVar(&f.allotments.ByContinent, "allot-by-continent", false, "one allotment of a block for each continent, and not each region")
	set.IntVar(&f.allotments.Percent, "allot-percent", 0, "the part of its unsold seats that a block lends (default the library's)")
	set.IntVar(&f.allotments.Least, "allot-least", 0, "the fewest seats for which an allotment is kept open (default the library's)")
	set.IntVar(&f.allotments.Most, "allot-most", 0, "the most seats in an allotment (default the library's)")
}

func (f *shopFlags) apply(layout *workload.Layout) error {
	if f.name != workload.Allotted && f.allotments != (workload.Allotments{}) {
		return errors.New("the flags that start with --allot need --shop allotted")
	}
	switch f.name {
	case workload.Exact, "":
	case workload.Plain:
		layout.UsePlainShop()
	case workload.Finding:
		layout.UsePlainShop()
		layout.Finding = true
	case workload.Allotted:
		if layout.HotFirst {
			return errors.New("--hot-first is for the exact shop: the procedures of allotments take the cart first")
		}
		layout.Allotments = new(f.allotments)
	default:
		return fmt.Errorf("no shop %q: try exact, allotted, plain or finding", f.name)
	}
	return nil
}
