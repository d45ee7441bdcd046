package runtimetune

import (
	"runtime"
	"testing"
)

func TestBorrowedProcessorsAreBoundedAndReturned(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	defer adjust(func() { processors.most = 0 })
	adjust(func() { processors.most, processors.profile = 3, 1 })
	for i, step := range []struct {
		do   func()
		want int
	}{{BorrowProc, 2}, {BorrowProc, 3}, {BorrowProc, 3}, {ReturnProc, 3}, {ReturnProc, 2}, {ReturnProc, 1}} {
		step.do()
		if runtime.GOMAXPROCS(0) != step.want {
			t.Errorf("step %d leaves %d processors, want %d", i, runtime.GOMAXPROCS(0), step.want)
		}
	}
}
