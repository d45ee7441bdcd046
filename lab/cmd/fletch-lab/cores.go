package main

import (
	"fmt"
	"os/exec"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
)

// allowedCores lists those that this process may run on.
func allowedCores() (cores []int, err error) {
	self, err := procfs.Self()
	if err != nil {
		return nil, fmt.Errorf("this needs Linux: %w", err)
	}
	status, err := self.NewStatus()
	for _, core := range status.CpusAllowedList {
		cores = append(cores, int(core))
	}
	return cores, err
}

// coreList writes cores as taskset takes them.
func coreList(cores []int) string {
	var numbers []string
	for _, core := range cores {
		numbers = append(numbers, strconv.Itoa(core))
	}
	return strings.Join(numbers, ",")
}

// pin moves all the threads of a process to some cores.
func pin(pid int, cores []int) error {
	if output, err := exec.Command("taskset", "-a", "-p", "-c", coreList(cores), strconv.Itoa(pid)).CombinedOutput(); err != nil {
		return fmt.Errorf("taskset: %w: %s", err, output)
	}
	return nil
}
