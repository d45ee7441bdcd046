#!/usr/bin/env bash
# Lists the tests of some folders that take over half a second of a processor with -short. `make long-tests` runs it.
set -euo pipefail

work=$(mktemp -d)
trap 'rm -r "$work"' EXIT
export GOGC=400 GOMAXPROCS=2 TIMEFORMAT='%U %S'
processors=$(getconf _NPROCESSORS_ONLN)

for folder; do
	compgen -G "$folder/*_test.go" >/dev/null || continue
	go test -C "$folder" -vet=off -c -o "$work/tests"
	(
		cd "$folder"
		"$work/tests" -test.list '^Test' |
			xargs -r -n 1 -P "${JOBS:-$processors}" bash -c 'echo "$1 $({ time "$0" -test.short -test.run "^$1\$" >/dev/null 2>&1; } 2>&1)"' "$work/tests"
	) | awk -v folder="$folder" '$2 + $3 > 0.5 { print folder, $1 }'
done | LC_ALL=C sort
