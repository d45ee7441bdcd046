// Package operators tries what operators do, and what their networks do to them, on real proxies that each have a
// network namespace. The tests are the scripts in this folder. `make root` runs them, and `python3 test/operators/NAME` one.
package operators
