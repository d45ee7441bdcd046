#!/bin/sh
# From the project's root, after `make build`:
#   test/fillmemory/run.sh gather 10 3    (30 proxies; about 9 GB of memory and 8 GB of disk)
#   test/fillmemory/run.sh absent 3 1
# The numbers are the regions, and the proxies in each. Further arguments go to the program.
job=$1 regions=$2 proxies=$3
shift 3
dir=$(mktemp -d)
go build -C test -o "$dir/fillmemory" ./fillmemory || exit 2
bin/fletch dev --regions "$regions" --proxies "$proxies" --memory 512MiB --port "${PORT:-7101}" --dir "$dir/cluster" >"$dir/dev.log" 2>&1 &
dev=$!
trap 'kill -TERM $dev; wait $dev; rm -rf "$dir"' EXIT
for _ in $(seq 180); do
	grep -q 'The cluster is up' "$dir/dev.log" && break
	sleep 1
done
token=$(bin/fletch token create reader --scope read --cluster "$dir/cluster/cluster.json" 2>/dev/null) || exit 2
"$dir/fillmemory" -cluster "$dir/cluster/cluster.json" -token "$token" -job "$job" "$@"
