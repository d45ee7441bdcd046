# `make` and `make test` need only Go. .ci/run installs what the rest needs.

# A count, since Go 1.26 can report the end of a duration as a failure (go.dev/issue/75804).
FUZZ_TIME ?= 1000000x
SIM_SEEDS ?= 1000
SIM_TIME ?= 3m

# The product, the Go client, the lab, and the tests that need several of them.
MODULES := . client lab test
# $(call sources,PATTERNS) lists the repository's files that match, committed or not.
sources = $(wildcard $(shell git ls-files -co --exclude-standard -- $(foreach pattern,$(1),'$(pattern)')))

PROCESSORS := $(shell nproc 2>/dev/null || getconf _NPROCESSORS_ONLN)
# Tests of real processes mostly wait, so even two processors can run four at once.
TEST_PARALLEL ?= $(shell n=$(PROCESSORS); echo $$((n < 4 ? 4 : n)))

.PHONY: build dev compare figures audit promises clients bundle alerts monitoring race lint generate generated spec fuzz sim coverage rotation upgrade golden mutation clean

COMMIT = $(shell git describe --always --abbrev=12 --dirty=+changes --exclude '*' 2>/dev/null)

build:
	go build -buildvcs=auto -ldflags '-X main.stamp=$(COMMIT)' -o bin/ ./cmd/...
	go build -C lab -buildvcs=auto -ldflags '-X github.com/halden-market/fletch/lab/report.stamp=$(COMMIT)' -o ../bin/ ./cmd/...

dev: build
	bin/fletch dev

# What can be told in seconds: formatting, generated code, the documents, and whether each breakage of test/mutation still applies.
.PHONY: check formatted hook
check: formatted generated
	go test -C test -count 1 -vet=off ./docs ./mutation

formatted:
	@files=$$(gofmt -l $(call sources,*.go)) && [ -z "$$files" ] || { echo "run gofmt -w" $$files; exit 1; }

# Has Git format the Go files of each commit.
hook:
	git config core.hooksPath tools/hooks

# The folders of all packages of those modules.
PACKAGES = $(patsubst github.com/halden-market/fletch/%,%,$(foreach module,$(MODULES),$(shell go list -C $(module) -find ./...)))
# These start no process and wait for no real time, so they can make do with time that is left over.
SIMULATED := internal/core/% internal/changefeed internal/feedpage internal/merge internal/watchcursor internal/sim internal/sim/% library/% lab/timed lab/experiments/% test/story
# $(call in_module,MODULE,FOLDERS) names those of the folders that are in a module, as that module does.
in_module = $(if $(filter .,$(1)),$(addprefix ./,$(filter-out client client/% lab/% test/%,$(2))),$(patsubst $(1)%,.%,$(filter $(1) $(1)/%,$(2))))
# $(call test_folders,FLAGS,FOLDERS) tests them, with their modules side by side. It skips go vet, which the linter includes.
test_folders = printf '%s\0' $(foreach module,$(MODULES),$(if $(call in_module,$(module),$(2)),\
	"go test -C $(module) -vet=off -timeout 30m -parallel $(TEST_PARALLEL) $(1) $(call in_module,$(module),$(2)) || exit 1")) | xargs -0 -n 1 -P 4 sh -c

.PHONY: test test-build short-real short-simulated long-tests test-all test-simulated test-rest test-e2e

# make test must end within ten minutes on two cores, and over half of that is compiling. journal/ci.md has the figures.
# It builds without C, as a release does, and without a debugger's tables. Compiler and simulations yield to the tests that have real clocks.
SHORT_BUILD = CGO_ENABLED=0 GOFLAGS="$(GOFLAGS) -gcflags=all=-dwarf=false '-toolexec=nice env GOGC=400'"
test: test-build
	@$(SHORT_BUILD) $(MAKE) --no-print-directory --keep-going -j short-real short-simulated

test-build:
	$(SHORT_BUILD) go build ./...
	$(SHORT_BUILD) go build -o bin/test/ ./cmd/fletch

short-real: export FLETCH_BINARY := $(CURDIR)/bin/test/fletch
short-real:
	@$(call test_folders,-short -count 1,$(filter-out $(SIMULATED),$(PACKAGES)))

# A simulation's heap is small and short-lived, so the default collects far too often.
short-simulated test-simulated: export GOGC := 400
short-simulated:
	@$(call test_folders,-short -exec nice -skip '^($(LONG_TESTS))\$$',$(filter $(SIMULATED),$(PACKAGES)))

# Few simulations are long, but together they are. make test leaves out those of test/long.txt, which this measures again.
LONG_TESTS = $(shell cut -d ' ' -f 2 test/long.txt | paste -sd '|' -)
long-tests:
	tools/long-tests.sh $(filter $(SIMULATED),$(PACKAGES)) >test/long.txt

test-all:
	@status=0; $(foreach module,$(MODULES),go test -C $(module) -timeout 30m -parallel $(TEST_PARALLEL) ./... || status=1; ) exit $$status

# CI runs `make test`, and then the three targets below, which have all that it leaves out.
# $(call folders,PATTERN) lists the folders that have a test file with such a line.
folders = $(patsubst %/,%,$(sort $(dir $(shell git grep --untracked -l '$(1)' -- '*_test.go'))))
# Only these have tests that it leaves out or shortens. The audit has its own target, and race-client runs all of the client.
SHORTENED = $(filter-out audit/% client client/% test/e2e,$(sort $(call folders,testing\.Short()) $(shell cut -d ' ' -f 1 test/long.txt)))

test-simulated:
	@$(call test_folders,-count 1,$(filter $(SIMULATED),$(SHORTENED)))

test-rest:
	@$(call test_folders,-count 1,$(filter-out $(SIMULATED),$(SHORTENED)))

# With the slow tests. A cluster mostly waits, and keeps less than one processor busy.
test-e2e:
	.ci/each $(TEST_PARALLEL) go test -C test/e2e -tags slow

RACES := $(addprefix race-,$(MODULES))
.PHONY: race-stories race-e2e race-modules race-shell $(RACES)

race: race-modules race-e2e race-stories
race-modules: $(RACES)

# The timeout only ends a hang. The simulator's package has taken 20 minutes on a busy machine.
$(RACES): race-%:
	go test -C $* -race -vet=off -timeout 40m $(if $(filter test,$*),$(call in_module,test,$(filter-out test/story test/e2e,$(PACKAGES))),./...)

# The part of race-. that has goroutines, and is quick.
race-shell:
	go test -race -vet=off -timeout 40m ./internal/shell/... ./internal/cli/...

# Only the tests and their clients have the detector, and not the proxies.
race-e2e:
	.ci/each $(TEST_PARALLEL) go test -C test/e2e -race

# The race detector makes the stories many times slower.
race-stories: export GOGC := 400
race-stories:
	.ci/each $(PROCESSORS) go test -C test/story -race

# Tests that even `make test-all` leaves out have a build tag, and a target of the same name.
# $(call tagged,TAG,JOBS,FOLDERS) runs those in some folders, and no others.
tagged = $(foreach folder,$(3),.ci/each $(2) --only-tagged go test -C $(folder) -tags $(1) || status=1; ) exit $${status:-0}
.PHONY: slow slow-rest quiet quiet-e2e quiet-rest root root-operators root-network

# These take long, or much memory.
slow: slow-rest
	@$(call tagged,slow,$(TEST_PARALLEL),test/e2e)
slow-rest:
	@$(call tagged,slow,2,$(filter-out test/e2e,$(call folders,^//go:build slow)))

# These judge waits or the use of processors, so the machine should be nearly idle.
quiet: quiet-e2e quiet-rest
quiet-e2e:
	@$(call tagged,quiet,$(QUIET_JOBS),test/e2e)
quiet-rest:
	@$(call tagged,quiet,1,$(filter-out test/e2e,$(call folders,^//go:build quiet)))
QUIET_JOBS = $(shell echo $$(($(PROCESSORS) < 16 ? 1 : 2)))

# These give each proxy a network namespace. They need root, iproute2 and nftables.
root: root-operators root-network
root-operators root-network: root-%: build
	go test -C test/$* -tags root -count 1 -vet=off -timeout 30m -v -parallel 4

# Narrow, lossy and broken links at full size, in 12 to 20 minutes. It needs root too, and each case wants four processors.
.PHONY: stress
stress: build
	go test -C test/network -tags root -count 1 -timeout 60m -v -parallel $$(($(PROCESSORS) < 12 ? 3 : $(PROCESSORS) / 4)) -run AtMost -stress

# The audit has its own module, so that it can share no code with what it checks.
audit:
	go test -C audit/promises -count 1 -timeout 10m ./...

# Checks each row of audit/PROMISES.md on real clusters. It wants root, Linux 6.11 on x86-64, and idle cores.
PROMISES_FLAGS ?= -clocks -mount -earlier bin/.old/$(ROLLING)/fletch -limit 28m
promises: build
	@$(MAKE) --no-print-directory bin/.old/$(ROLLING)/fletch
	go build -C audit/promises -o ../../bin/promise-check .
	$(if $(filter -mount,$(PROMISES_FLAGS)),unshare -m) bin/promise-check -fletch bin/fletch $(PROMISES_FLAGS)

# These need Node 20 and Python 3.11. The storefront has a committed bundle of the client, so that building Fletch does not.
npm = cd clients/typescript && { npm ls >/dev/null 2>&1 || npm ci; } && npm

clients: build
	$(npm) run bundle -- --check
	$(npm) test
	cd clients/python && python3 -B -m unittest
	go test -count 1 ./internal/cli/typegen -compilers
	go test -C test/e2e -count 1 -run TestTheOtherClientsPlayTheScenarios -other-clients

bundle:
	$(npm) run bundle

# All that is published, in out/release. It needs npm, and a Python with setuptools and wheel. See docs/installing.md.
PLATFORMS ?= linux/amd64 linux/arm64 darwin/amd64 darwin/arm64
PYTHON ?= python3
.PHONY: release check-release
release:
	$(npm) run build
	go run -C tools/release . -commit '$(COMMIT)' -platforms '$(PLATFORMS)' -python '$(PYTHON)'

# Builds the release for this Debian machine alone, and then unpacks and runs each of its files.
check-release:
	@$(MAKE) --no-print-directory release PLATFORMS=$$(go env GOOS)/$$(go env GOARCH)
	go test -C tools/release -count 1 . -python '$(PYTHON)'

PROMTOOL ?= $(shell command -v promtool || echo bin/promtool)

alerts: $(PROMTOOL)
	$(PROMTOOL) check rules deploy/alerts.yml
	$(PROMTOOL) test rules deploy/alerts_test.yml

# Runs the dashboard's queries in a real Prometheus that scrapes a cluster, and sends that cluster's traces to a real collector.
PROMETHEUS ?= $(shell command -v prometheus || echo bin/prometheus)

monitoring: $(PROMETHEUS)
	go test -C test/monitoring -count 1 . -prometheus $(abspath $(PROMETHEUS))

# Unpacked from Debian's package, since installing that would start a server. From Debian 13 on promtool is a package of its own.
bin/promtool bin/prometheus:
	@set -e; mkdir -p bin; dir=$$(mktemp -d); trap 'rm -r "$$dir"' EXIT; \
	(cd "$$dir" && { apt-get download -qq $(@F) 2>/dev/null || apt-get download -qq prometheus; } && dpkg-deb -x *.deb .); \
	cp "$$dir/usr/bin/$(@F)" $@

.PHONY: lint-go lint-scripts
lint: lint-go lint-scripts

# Every module, tests included, and then the files that Linux leaves out. The module of etcd has no source.
lint-go: bin/golangci-lint
	@status=0; for module in $(filter-out tools/etcd/,$(dir $(call sources,*go.mod))); do \
		echo "golangci-lint in $$module"; (cd $$module && $(CURDIR)/bin/golangci-lint run --allow-parallel-runners) || status=1; \
	done; exit $$status
	GOOS=darwin bin/golangci-lint run --allow-parallel-runners $(addprefix ./,$(sort $(dir $(call sources,*_other.go))))

# Lints all that is not Go, and checks the types of the clients and of the browsers' scripts. It needs npm, flake8, mypy and shellcheck.
# The scripts of test/operators take their names from a rig with `import *`, which is F403 and F405.
lint-scripts:
	cd tools/scripts && { npm ls >/dev/null 2>&1 || npm ci; }
	@tools/scripts/node_modules/.bin/oxlint --deny-warnings $(filter-out %.min.js,$(call sources,*.js *.mjs *.ts))
	$(npm) exec tsc -- --noEmit
	tools/scripts/node_modules/.bin/tsc -p tools/scripts
	@flake8 --select F,E9,E71,E72,W6 --per-file-ignores 'test/operators/*:F403,F405' $(call sources,*.py)
	mypy --strict --cache-dir /dev/null clients/python/fletch
	shellcheck --severity warning --external-sources $(filter-out %.txt,$(call sources,*.sh .ci/* tools/hooks/*))

# The linter has its own module, to keep its dependencies out of the product's.
bin/golangci-lint: tools/go.mod
	go build -C tools -o ../bin/ github.com/golangci/golangci-lint/v2/cmd/golangci-lint

# The baseline that `fletch-lab compare` and its tests run. It too has its own module.
bin/etcd: tools/etcd/go.mod
	go build -C tools/etcd -o ../../bin/etcd go.etcd.io/etcd/server/v3

# Fletch beside etcd and PostgreSQL, in turn on this machine, which should be quiet. See lab/peers.md.
REGIONS ?= 10
PROXIES ?= 4
ROUNDS ?= 1 2 3
WORKLOADS ?= peak baskets hot-block global-on-sale
REPORTS ?= reports
compare: build bin/etcd
	@mkdir -p $(REPORTS); status=0; for round in $(ROUNDS); do for workload in $(WORKLOADS); do \
		report=$(REPORTS)/$$workload-$(REGIONS)x$(PROXIES)-$$round.json; echo "== $$report"; \
		bin/fletch-lab compare workloads/$$workload.json --regions $(REGIONS) --proxies $(PROXIES) --scale 0.1 --etcd $(CURDIR)/bin/etcd \
			--report $$report $(COMPARE_FLAGS) || status=1; \
		gzip -f $$report; \
	done; done; exit $$status

figures: build
	bin/fletch-lab figures

generate:
	go generate ./...

# Rewrites the golden files that no longer match, unless their version has been released. Then names the draft after them.
golden:
	FLETCH_REWRITE_GOLDEN=1 go test -count 1 -run '^TestGolden' $$(find ./internal -name golden_test.go | xargs -n 1 dirname)
	FLETCH_REWRITE_GOLDEN=1 go test -count 1 -run '^TestTheDraft' ./internal/golden

# Fails if generating changes any file.
generated:
	@sum() { git ls-files -coz --exclude-standard | xargs -0 cksum 2>&1; }; \
	before=$$(sum) && go generate ./... >/dev/null && [ "$$before" = "$$(sum)" ] || \
	{ git status --short; echo "generated code was out of date: commit the result of 'make generate'"; exit 1; }

# Needs Spin and a C compiler.
spec:
	bash spec/check.sh

# Go fuzzes one target at a time.
fuzz:
	@set -e; git grep -oE '^func Fuzz[A-Za-z0-9_]*' -- '*_test.go' | while IFS=': ' read -r file _ target; do \
		echo "$$target in $$file"; \
		go test -C "$$(dirname "$$file")" -run '^$$' -fuzz "^$$target\$$" -fuzztime $(FUZZ_TIME); \
	done

# Fixed seeds, then fresh ones. A seed that fails prints the command that replays it.
.PHONY: sim-fixed sim-fresh
sim: sim-fixed sim-fresh

sim-fixed: build
	bin/fletch-lab sim --seeds $(SIM_SEEDS)
	bin/fletch-lab sim --seeds $$(($(SIM_SEEDS) / 4)) --buyers 150
	bin/fletch-lab sim --seeds $$(($(SIM_SEEDS) / 4)) --upgrade

sim-fresh: build
	bin/fletch-lab sim --fresh --for $(SIM_TIME)

# Lists what the seeds and the stories do not reach of the core. See lab/coverage.md.
coverage:
	@go run -C test ./coverage -seeds $(SIM_SEEDS)

# Rotates the certificate authority of real clusters, also while proxies are dead, cut off or broken into.
rotation:
	FLETCH_ROTATION=1 go test -C test -count 1 ./e2e -run 'Rotation|StolenAndLostKey'

# The commits of the releases, oldest first. Any commit's source and program are unpacked and built from the history, in a folder that searches skip.
RELEASES ?= 1261a67a 4fe11fcb 86c36ac3
# Those from which a cluster is upgraded one proxy at a time.
ROLLING = 86c36ac3
OLD = bin/.old/$*
.PHONY: old-clients keep next-release next-upgrade next-slips upgrade-older $(ROLLING:%=upgrade-%) $(RELEASES:%=old-clients-%)

bin/.old/%/fletch:
	rm -rf $(@D) && mkdir -p $(@D)
	git archive $* go.mod go.sum client clients cmd examples internal library | tar -x -C $(@D)
	go build -C $(@D) -buildvcs=false -ldflags '-X main.stamp=$*' -o fletch ./cmd/fletch

# Upgrades a loaded cluster from a release, and back. Then that release's command line works new proxies.
upgrade: $(ROLLING:%=upgrade-%) upgrade-older
$(ROLLING:%=upgrade-%): upgrade-%: bin/.old/%/fletch
	go test -C test -count 1 -timeout 15m -v ./e2e -run '^TestUpgradeUnderLoad|^TestTheLastRelease' -release $(abspath $<)

# Takes clusters of the releases before those to this one, by the changelog's two ways.
upgrade-older: $(RELEASES:%=bin/.old/%/fletch)
	go test -C test -count 1 -timeout 15m -v ./e2e -run '^TestAnOlderCluster' -older-releases $(abspath bin/.old)

# Each release's clients pass their own tests against this tree's proxies. The Go tests build the module above them, so they are pointed here.
old-clients: $(RELEASES:%=old-clients-%)
$(RELEASES:%=old-clients-%): old-clients-%: build bin/.old/%/fletch
	git show $*:client/cluster_test.go | sed 's|"-C", "\.\."|"-C", "$(CURDIR)"|' >$(OLD)/client/cluster_test.go
	grep -qF '$(CURDIR)' $(OLD)/client/cluster_test.go
	go test -C $(OLD)/client -count 1 -run '^Example' .
	cd $(OLD)/clients/typescript && { npm ls >/dev/null 2>&1 || npm ci; } && npm run build && \
		FLETCH_BINARY=$(CURDIR)/bin/fletch node --test dist/test/cluster.test.js dist/test/browser.test.js
	cd $(OLD)/clients/python && FLETCH_BINARY=$(CURDIR)/bin/fletch python3 -B -m unittest tests.test_cluster

# Keeps the data folders and a backup that this tree's program writes, under the release's NAME. PORT is the first of 20 ports, which tests do not draw.
keep: build
	mkdir -p bin/.kept/$(NAME) && cp bin/fletch bin/.kept/$(NAME)
	go test -C test -count 1 ./e2e -run '^TestKeepTheData' -keep $(abspath bin/.kept/$(NAME)/fletch) -keep-port $(PORT) $(KEEP_FLAGS)

# Makes up the release after this one by the recipe in CONTRIBUTING.md, upgrades to it, and checks that slips in that recipe are noticed.
next-release: next-upgrade next-slips
next-upgrade:
	go test -C test -count 1 -timeout 30m -v ./e2e -run '^TestUpgradeToTheNext' -next-release
next-slips:
	go test -C test -count 1 -timeout 30m -v ./e2e -run '^TestUpgrade(InTheSim|ByTheRecipe)' -next-release

# Breaks each rule of the design in turn, and demands that a test notices. See test/mutation/README.md.
SHARD ?= 1/1
mutation:
	go run -C test ./mutation -shard $(SHARD)

# Two lists, in Markdown. Nearly every change would touch them, so they are not committed.
.PHONY: rules bugs
rules:
	@go run -C test ./mutation -list

bugs:
	@printf '| Bug | What happened | State |\n|---|---|---|\n'
	@awk 'FNR == 1 { number = $$3 + 0; sub(/^[^:]*: /, ""); title = $$0 } \
		/^State: / { printf "| [%d](%s) | %s | %s |\n", number, FILENAME, title, $$2 }' journal/bugs/bug-*.md | sort -t '[' -k 2n

# These targets build the programs once, and name them to their tests. See internal/testprogram.
USE_PROGRAMS := test-rest test-e2e slow quiet-e2e race-client race-e2e audit clients monitoring rotation next-upgrade upgrade-older $(ROLLING:%=upgrade-%)
$(USE_PROGRAMS): build
$(USE_PROGRAMS): export FLETCH_BINARY := $(CURDIR)/bin/fletch
$(USE_PROGRAMS): export FLETCH_LAB_BINARY := $(CURDIR)/bin/fletch-lab

# What CI installs, fetches and builds before its tests begin, so that none of them waits for the network, or for another that builds the same file.
.PHONY: prerequisites packages modules compiled
prerequisites:
	@$(MAKE) --no-print-directory -j packages modules bin/etcd bin/golangci-lint $(RELEASES:%=bin/.old/%/fletch)

packages:
	.ci/install
	@$(MAKE) --no-print-directory $(PROMTOOL) $(PROMETHEUS)

modules:
	@set -e; for module in $(dir $(call sources,*go.mod)); do (cd $$module && go list -test -deps ./... >/dev/null); done

# Fills Go's cache while the whole machine is free for that. Otherwise each lane would compile the same packages, on few processors.
compiled:
	@$(call compile,'. -race ./internal/shell/... ./internal/cli/...' 'client -race ./...' 'test -tags slow ./e2e' 'test/monitoring .' $(MODULES:%='% ./...')) & \
	export $(SHORT_BUILD); $(call compile,$(MODULES:%='% ./...')) && wait $$!
compile = printf '%s\n' $(1) | xargs -L 1 -P 0 sh -c 'go list -C "$$0" -test -export "$$@" >/dev/null'

clean:
	rm -rf bin out
