# Bug 64: `make test` took 14 minutes on two cores

State: fixed

Found by: the review at 52a7f88

**How it showed.** `taskset -c 0,1 make test` took 14 minutes, where CONTRIBUTING.md promises ten.

**Cause.** Every test ran, and nothing watched the sum. Runs of seeds look short on many cores, and `test/e2e` starts a cluster for nearly every test.

**Fix.** `make test` passes `-short`, under which 49 of the heaviest tests skip themselves and `test/e2e` runs [a list of eight](../../test/e2e/short_test.go).
It also leaves out `go vet`. `make test-all` runs everything, with `go vet`, and CI runs that. No test was eased.
With an empty build cache, on two cores of a busy machine, `make test` took 8 min 39 s. Over a third of that is compiling.
The tests of later fixes brought it to 10 min 11 s, so 25 more simulations skip themselves. At e18ea0c it took 8 min 41 s, measured in the same way.

**Tests.** `TestMakeTestIsShortAndTestAllLeavesNothingOut`, `TestCIRunsTestAll`, `TestTheShortEndToEndTestsExist`.
None of them measures the time, which depends on the machine. To measure it: `time GOCACHE=$(mktemp -d) taskset -c 0,1 make test`.

**Cost.** A change can pass `make test` and fail `make test-all`. Nothing in the product changed.

**An attempt that failed.** With 39 tests skipped and ten end-to-end tests, it took 9 min 45 s, which left no slack.
