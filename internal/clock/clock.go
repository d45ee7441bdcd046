// Package clock gives the shell two things that Go's own time does not: a
// monotonic clock that keeps counting while the machine is suspended, which leases
// depend on, and timers that are good to microseconds.
package clock
