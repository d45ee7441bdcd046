# shellcheck shell=bash
# What .ci/run and .ci/deep share. Each defines `schedule`, from the functions below, and calls `main "$@"`.
#
# A stage is a target of the Makefile. Its output goes to bin/ci/STAGE.log as it comes, and is printed in one piece
# when it ends. A failed stage stops no other, unless the schedule says so. The run ends with a table of all stages,
# which is kept in bin/ci/times.

set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."

# The release's wheel is built by the Python that Debian's packages are for.
export PYTHON=/usr/bin/python3
# .ci/install puts a Node there if Debian's is too old.
export PATH=$PWD/bin/node/node_modules/.bin:$PATH:/usr/sbin:/sbin

logs=bin/ci
# STAGE_LIMIT only ends a hang.
STAGE_LIMIT=${STAGE_LIMIT:-4h}

main() {
	if [[ ${1:-} == --list ]]; then
		(list_stages)
		return
	fi
	local stage due=("$@")
	for stage; do
		list_stages | grep -xF -- "$stage" >/dev/null || {
			echo "usage: $0 [--list | STAGE...], where a stage is one of: $(list_stages | paste -sd ' ')" >&2
			exit 2
		}
	done

	mkdir -p "$logs/times"
	state=$(mktemp -d)
	touch "$state/table"
	trap 'rm -r "$state"' EXIT
	trap interrupted INT TERM HUP

	# The stage `prerequisites` installs the rest, while others compile.
	hash make git gcc python3 2>/dev/null || .ci/install
	times=$logs/times/$(date -u +%Y-%m-%dT%H%M%S)-$(basename "$0")-$(git rev-parse --short=8 HEAD).txt
	read -ra processors < <(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0)))')

	if (($#)); then
		lane 0 16 prerequisites "$@"
	else
		schedule
		mapfile -t due < <(list_stages)
	fi
	wait
	for stage in "${due[@]}"; do
		[[ -e $state/$stage.passed || -e $state/$stage.FAILED ]] || record "$stage" UNRUN "$SECONDS" 0
	done
	stop_if_failed
	print_table
	heading passed
}

# list_stages plays the schedule without running anything, so it must be called in a subshell.
list_stages() {
	lane() { printf '%s\n' "${@:3}"; }
	spare() { printf '%s\n' "$@"; }
	stop_if_failed() { :; }
	schedule
}

# lane FROM TO STAGE... runs stages in turn, on the processors from one sixteenth of the machine up to another.
# Lanes run side by side until the next `wait`. A machine with fewer than 16 processors gives each lane all of them, in turn.
lane() {
	local from=$(($1 * ${#processors[@]} / 16)) to=$(($2 * ${#processors[@]} / 16))
	shift 2
	if ((${#processors[@]} < 16)); then
		in_turn other "${processors[*]}" "$@"
	else
		in_turn other "${processors[*]:from:to-from}" "$@" &
	fi
}

# spare STAGE... is a lane that gets the time which the others leave over, on all processors. The kernel takes a processor
# from it as soon as anything else wants one. So it is only for computation that no clock judges.
spare() {
	if ((${#processors[@]} < 16)); then
		lane 0 16 "$@"
	else
		in_turn idle "${processors[*]}" "$@" &
	fi
}

# in_turn POLICY PROCESSORS STAGE... takes a policy of chrt.
in_turn() {
	local policy=$1 on=$2 stage
	for stage in "${@:3}"; do
		[[ -e $state/interrupted ]] || run_stage "$policy" "$on" "$stage"
	done
}

run_stage() {
	local policy=$1 on=$2 stage=$3 began=$SECONDS verdict=passed built=()
	local log=$logs/$stage.log cores
	cores=$(wc -w <<<"$on")
	[[ $policy != idle ]] || cores=spare
	# Stages that need the programs must not build them again under others that run them.
	[[ ! -e $state/build.passed ]] || built=(--assume-old build)

	alone echo "$stage begins ($SECONDS s in), and writes $log"
	# timeout gives the stage a process group, and passes signals on to all of it.
	timeout --verbose --kill-after 30 "$STAGE_LIMIT" chrt "--$policy" 0 taskset -c "${on// /,}" \
		make --no-print-directory --keep-going "${built[@]}" "$stage" >"$log" 2>&1 </dev/null &
	echo $! >"$state/$stage.pid"
	TIMEFORMAT='%0U + %0S'
	{ time wait $!; } 2>"$state/$stage.time" || verdict=FAILED
	rm "$state/$stage.pid"

	record "$stage" "$verdict" "$began" "$cores" $(($(tail -n 1 "$state/$stage.time")))
	alone print_stage "$stage $verdict after $((SECONDS - began)) s" "$log"
}

row='%-22s %-7s %6s %8s %8s %8s %10s\n'

# record STAGE VERDICT BEGAN CORES [PROCESSOR-SECONDS]
record() {
	touch "$state/$1.$2"
	printf "$row" "$1" "$2" "$4" "$3" $((SECONDS - $3)) "$SECONDS" "${5:-0}" >>"$state/table"
}

# alone keeps the output of a command in one piece.
alone() { { flock 9 && "$@"; } 9>"$state/lock"; }

heading() { printf '\n== %s (%d s in)\n' "$1" "$SECONDS"; }

print_stage() {
	heading "$1"
	cat "$2"
}

print_table() {
	heading "all stages, in seconds"
	{
		printf "$row" stage verdict cores began took ended processor
		sort -s -n -k 4,4 "$state/table"
	} | tee "$times"
}

# stop_if_failed waits for the lanes, and ends the run if a stage has failed.
stop_if_failed() {
	wait
	local failed stage
	failed=$(awk '$2 != "passed" { print $1 }' "$state/table" | paste -sd ' ')
	[[ -n $failed ]] || return 0
	for stage in $failed; do
		heading "the end of $stage, once more"
		tail -n 80 "$logs/$stage.log" || true
	done
	print_table
	heading "FAILED: $failed"
	exit 1
}

interrupted() {
	touch "$state/interrupted"
	cat "$state"/*.pid 2>/dev/null | xargs -r kill 2>/dev/null || true
	wait
	print_table
	heading INTERRUPTED
	exit 130
}
