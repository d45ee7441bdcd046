package lean

import "time"

// KeepHugePages keeps the heap on huge pages until stop is called, in a program that
// leaves the rest of the runtime alone.
func KeepHugePages() (stop func()) {
	stopped := make(chan struct{})
	go func() {
		var heap pages
		for {
			select {
			case <-stopped:
				return
			case <-time.After(100 * time.Millisecond):
				heap.enlarge()
			}
		}
	}()
	return func() { close(stopped) }
}
