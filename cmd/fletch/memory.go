package main

import (
	"fmt"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/dustin/go-humanize"

	"github.com/halden-market/fletch/internal/core/budget"
)

// memoryFlag is a budget such as 4GiB. It is 0 until it is set.
type memoryFlag struct{ *budget.Budget }

func (f memoryFlag) Type() string { return "size" }

func (f memoryFlag) String() string {
	if *f.Budget == 0 {
		return ""
	}
	return humanize.IBytes(uint64(*f.Budget))
}

func (f memoryFlag) Set(text string) error {
	bytes, err := humanize.ParseBytes(text)
	if err != nil || budget.Budget(bytes) < budget.Least {
		return fmt.Errorf("want a size such as 4GiB, and at least %s", humanize.IBytes(uint64(budget.Least)))
	}
	*f.Budget = budget.Budget(bytes)
	return nil
}

// defaultMemory shares three quarters of what the machine has, or its cgroup allows,
// among some proxies. The rest is for the kernel's sockets and file cache.
func defaultMemory(proxies int) (budget.Budget, error) {
	bytes, err := memlimit.FromSystem()
	if err != nil {
		return 0, fmt.Errorf("cannot tell how much memory there is, so give --memory: %w", err)
	}
	if limit, err := memlimit.FromCgroup(); err == nil {
		bytes = min(bytes, limit)
	}
	return max(budget.Budget(bytes/4*3)/budget.Budget(proxies), budget.Least), nil
}
