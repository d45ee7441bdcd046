package main

import (
	"cmp"
	"fmt"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/dustin/go-humanize"

	"github.com/halden-market/fletch/internal/shell/memorybudget"
)

// memoryFlag is a budget such as 4GiB. It is 0 until it is set.
type memoryFlag struct{ *memorybudget.Budget }

func (f memoryFlag) Type() string { return "size" }

func (f memoryFlag) String() string {
	if *f.Budget == 0 {
		return ""
	}
	return humanize.IBytes(uint64(*f.Budget))
}

func (f memoryFlag) Set(text string) error {
	bytes, err := humanize.ParseBytes(text)
	if err != nil || memorybudget.Budget(bytes) < memorybudget.Least {
		return fmt.Errorf("want a size such as 4GiB, and at least %s", humanize.IBytes(uint64(memorybudget.Least)))
	}
	*f.Budget = memorybudget.Budget(bytes)
	return nil
}

// memoryOfEach returns the budget for each of some proxies, given that of the flag. By default they share three quarters of what
// the machine has, or its cgroup allows. The rest is for the kernel's sockets and file cache.
func memoryOfEach(given memorybudget.Budget, proxies int) (memorybudget.Budget, error) {
	bytes, err := memlimit.FromSystem()
	if err != nil && given == 0 {
		return 0, fmt.Errorf("cannot tell how much memory there is, so give --memory: %w", err)
	} else if err != nil {
		return given, nil
	}
	if limit, err := memlimit.FromCgroup(); err == nil {
		bytes = min(bytes, limit)
	}
	return fitMemory(given, proxies, bytes)
}

// fitMemory refuses a budget that a proxy could not reach alive, since it would refuse no write before it is killed.
func fitMemory(given memorybudget.Budget, proxies int, there uint64) (memorybudget.Budget, error) {
	each := cmp.Or(given, max(memorybudget.Budget(there/4*3)/memorybudget.Budget(proxies), memorybudget.Least))
	if uint64(each) > there {
		return 0, fmt.Errorf("--memory is %s, and at least %s, but the machine or its cgroup allows only %s",
			humanize.IBytes(uint64(each)), humanize.IBytes(uint64(memorybudget.Least)), humanize.IBytes(there))
	}
	return each, nil
}
