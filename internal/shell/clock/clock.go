// Package clock gives the shell three things that Go's own time does not: a
// monotonic clock that keeps counting while the machine is suspended, which permits
// depend on, timers that are good to microseconds, and a goroutine's processor time.
package clock
