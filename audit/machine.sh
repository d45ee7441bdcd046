#!/usr/bin/env bash
# Runs one proxy on each of many machines that share no disk. README.md shows how.
set -euo pipefail

usage() {
	cat >&2 <<-END
		usage: $0 bundle  BUNDLE HOSTS REGIONS FLETCH AUDIT [flags of fletch init]
		       $0 found   BUNDLE INDEX DATA LOG
		       $0 start   BUNDLE INDEX DATA LOG
		       $0 stop    BUNDLE INDEX DATA [SIGNAL]
		       $0 scan    BUNDLE DATA LOG
		       $0 audit   BUNDLE COUNT [flags of audit cluster]
		HOSTS is a pattern such as proxy-%d. Machine i is in region i mod REGIONS.
	END
	exit 2
}

# Several machines may be one, if HOSTS has no %d: then each takes the next two ports.
host() { echo "${hosts//%d/$((first + $1))}"; }
port() { if [[ $hosts == *%d* ]]; then echo "$base"; else echo $((base + 2 * $1)); fi; }
url() { echo "https://$(host "$1"):$(port "$1")"; }
peer() { echo "$(host "$1"):$(($(port "$1") + 1))"; }

identify() {
	identity=(--name "proxy-$1" --region "region-$(($1 % regions))" --advertise-url "$(url "$1")" --advertise-addr "$(peer "$1")")
}

# The cluster is founded here, so that every machine can be given its authority and tokens beforehand.
make_bundle() {
	(($# >= 4)) || usage
	hosts=$1 regions=$2 base=${BASE_PORT:-7100} first=${FIRST_HOST:-0}
	mkdir -m 700 "$bundle"
	cp "$3" "$bundle/fletch"
	cp "$4" "$bundle/audit"
	cp "$(dirname "$0")/../examples/shop/shop.star" "$bundle/"
	printf 'hosts=%q regions=%q base=%q first=%q\n' "$hosts" "$regions" "$base" "$first" >"$bundle/settings"
	identify 0
	local founded
	founded=$("$bundle/fletch" init --json --data "$bundle/founder" "${identity[@]}" "${@:5}")
	for token in admin join; do
		sed -E "s/.*\"${token}_token\": ?\"([^\"]*)\".*/\1/" <<<"$founded" >"$bundle/$token-token"
	done
	cp "$bundle/founder/ca.pem" "$bundle/"
	rm -r "$bundle/founder/first-start" # or the original could found a second cluster, unasked
}

# Machine 0 gets the founder's disk, and confirms it since it is a copy. That is done once: later, an empty disk must join like any other.
found() {
	(($# == 3)) || usage
	if (($1 == 0)); then
		mkdir -p "$2"
		[[ ! -e $2/proxy ]] || { echo "$2/proxy exists: use start" >&2 && exit 1; }
		cp -r "$bundle/founder" "$2/proxy"
		chmod -R go= "$2/proxy"
		sync
	fi
	start "$@"
	(($1 != 0)) || "$bundle/fletch" confirm-disk proxy-0 --data "$2/proxy"
}

running() { [[ -s $1/pid ]] && grep -qsFzx -- "$1/proxy" "/proc/$(<"$1/pid")/cmdline"; }

start() {
	(($# == 3)) || usage
	! running "$2" || return 0
	local seeds=()
	for ((i = 0; i <= regions; i++)); do
		((i == $1)) || seeds+=("$(peer "$i")")
	done
	identify "$1"
	mkdir -p "$2"
	nohup "$bundle/fletch" serve --data "$2/proxy" "${identity[@]}" \
		--join "$(IFS=, && echo "${seeds[*]}")" --join-token-file "$bundle/join-token" </dev/null >>"$3" 2>&1 &
	echo $! >"$2/pid"
}

stop() {
	(($# >= 2)) || usage
	! running "$2" || kill -s "${3:-KILL}" "$(<"$2/pid")"
}

# Fails if the proxy has ever panicked, or has written the admin token to its log or its disk.
scan() {
	(($# == 2)) || usage
	[[ -d $1/proxy && -f $2 ]] || { echo "$1/proxy or $2 is missing" >&2 && exit 1; }
	! grep -E -m5 '^(panic|fatal error|goroutine [0-9]+ \[)' "$2" || return 1
	[[ -z $(grep -rlsFf "$bundle/admin-token" "$1/proxy" "$2" | tee /dev/stderr) ]]
}

run_audit() {
	(($# >= 1)) || usage
	local urls=()
	for ((i = 0; i < $1; i++)); do urls+=("$(url "$i")"); done
	"$bundle/fletch" deploy "$bundle/shop.star" --url "${urls[0]}" --ca "$bundle/ca.pem" --token-file "$bundle/admin-token" --timeout 2m
	exec "$bundle/audit" cluster -ca "$bundle/ca.pem" -token-file "$bundle/admin-token" "${@:2}" "${urls[@]}"
}

(($# >= 2)) || usage
verb=$1 bundle=$2
shift 2
# shellcheck source=/dev/null
[[ $verb == bundle ]] || source "$bundle/settings"
case $verb in
bundle) make_bundle "$@" ;;
found | start | stop | scan) "$verb" "$@" ;;
audit) run_audit "$@" ;;
*) usage ;;
esac
