# GOEXPERIMENT=simd compiles the AVX-512 and AVX2 kernels in. The binary selects one at run time.
VECTOR_ENV := CGO_ENABLED=0 GOEXPERIMENT=simd
# One release of each Go version that the vector kernels support.
KERNEL_TOOLCHAINS := go1.26.8 go1.27.3
COMMIT := $(shell git describe --always --dirty --abbrev=40 --exclude='*' 2>/dev/null)
SDK := sdk/typescript
NODE_MODULES := $(SDK)/node_modules/.package-lock.json

# The tests of these packages run clusters or servers, which starve each other on shared cores.
CLUSTER_PACKAGES = $(patsubst $(shell go list -m)/%,./%,$(shell go list -f \
  '{{.ImportPath}} {{.TestImports}} {{.XTestImports}}' ./... | awk '/ .*testing\/(cluster|postgres)test/ { print $$1 }'))
# No test of these packages depends on real time, so they may run at any priority. The slowest come first.
SIMULATION_PACKAGES := ./internal/testing/simulation ./internal/testing/simulator
COMPUTE_PACKAGES := ./verify ./internal/crypto/... ./internal/format1/... ./internal/machine/... ./internal/roundrecord ./protocol
PORTABLE_PACKAGES = $(shell go list ./internal/crypto/... ./internal/format1/... ./internal/roundrecord ./protocol ./verify)
OTHER_PACKAGES = $(shell go list $(CLUSTER_PACKAGES) $(SIMULATION_PACKAGES) $(COMPUTE_PACKAGES))
SERVICE_PACKAGES = $(filter-out $(OTHER_PACKAGES),$(shell go list ./...))
# Tests with timeouts get about three cores for each running package.
SERVICE_PARALLELISM := $(shell echo $$(( ($$(nproc 2>/dev/null || echo 1) + 2) / 3 )))

# These files of the TypeScript tests take the longest. The vectors need no real time.
SLOW_TYPESCRIPT_TESTS := explorer payout-crash rotation-cluster token-wallets verify-cluster verify-parity
TYPESCRIPT_TESTS := $(patsubst $(SDK)/test/%.test.js,%,$(wildcard $(SDK)/test/*.test.js))
TIMED_TYPESCRIPT_TESTS = $(filter-out $(SLOW_TYPESCRIPT_TESTS) verify-vectors,$(TYPESCRIPT_TESTS)) $(call select_sample,$(SLOW_TYPESCRIPT_TESTS))

# The timeout is part of the key of Go's test cache, so every command uses the same one.
TEST_FLAGS := -timeout 120m
# -p also limits the compiler, so this command first fills the build cache.
COMPILE_TESTS := go list -test -deps -export -f '{{""}}'
# Instrumented arithmetic is too slow for short rounds. GOFLAGS also reaches the operators that tests build.
ARITHMETIC_PACKAGES := petrel.example/petrel/internal/crypto/field filippo.io/edwards25519/... crypto/internal/fips140/edwards25519/... golang.org/x/crypto/scrypt
RACE_ENV := $(VECTOR_ENV) CGO_ENABLED=1 GOFLAGS="$(GOFLAGS) $(ARITHMETIC_PACKAGES:%=-gcflags=%=-race=false)"
RACE_TEST := $(RACE_ENV) go test -race $(TEST_FLAGS)
RACE_PACKAGES = $(CLUSTER_PACKAGES)
RUN_AT_LOW_PRIORITY := $(if $(shell command -v chrt),chrt --idle 0,nice -n 19)
QUICK_RACE_PACKAGES := ./internal/pool/membership ./client ./client/submitstate ./internal/fetch ./internal/service/archive ./internal/peer/... ./internal/operator/api ./internal/service/replication ./internal/service/mixer
QUICK_RACE_SUBSET_PACKAGES := ./internal/crypto/shuffle ./internal/crypto/elgamal ./internal/service/admission

# SHARD=INDEX/COUNT runs a part of test-services, test-clusters, test-simulation or test-race-services.
SHARD := 1/1
# SAMPLE=-short runs a sample of the slow tests, which PETREL_SAMPLE_SEED selects, and of the simulation.
SAMPLE :=
PETREL_SAMPLE_SEED ?= 1
select_sample = $(if $(SAMPLE),$(shell printf '%s\n' $(1) | scripts/select-shard $$(( ($(PETREL_SAMPLE_SEED) + 5) % 6 + 1 ))/6),$(1))
# The most shards for each cluster package, with the slowest first. Any other package has one.
CLUSTER_SHARDS := ./internal/testing/faulttest:8 ./internal/testing/byzantinetest:3 ./internal/testing/opstest:4 ./internal/testing/workertest:3 ./cmd/petrel
SHARDED_PACKAGES := $(foreach entry,$(CLUSTER_SHARDS),$(firstword $(subst :, ,$(entry))))
name_cluster_suites = $(addprefix test-clusters$(COMMA)CLUSTER_PACKAGES=,$(1))
TIMED_SUITES = $(call name_cluster_suites,$(CLUSTER_SHARDS)) test-services:2 $(call name_cluster_suites,$(filter-out $(SHARDED_PACKAGES),$(CLUSTER_PACKAGES)))
SIMULATION_SUITES = $(SIMULATION_PACKAGES:%=--idle test-simulation,SIMULATION_PACKAGES=%:4)
COMMA := ,
TEST_SHARD = $(VECTOR_ENV) scripts/test-shard $(SHARD) $(package) $(TEST_FLAGS)
select_shard = $$(printf '%s\n' $(1) | scripts/select-shard $(SHARD))
# tools/runsuites sets IS_PREPARED, so that suites that run side by side do not repeat the builds.
needs = $(if $(IS_PREPARED),,$(1))

.PHONY: build build-typescript demo explorer release clean lint lint-go lint-typescript compile-tests
.PHONY: test test-all test-simulation test-compute test-portable test-services test-clusters test-toolchains
.PHONY: test-typescript test-typescript-vectors test-typescript-timed
.PHONY: test-race test-race-compute test-race-timed test-race-serial test-race-quick test-race-services test-race-subset

build:
	$(VECTOR_ENV) go build -trimpath -ldflags "-X petrel.example/petrel/internal/platform/buildinfo.commit=$(COMMIT)" -o bin/petrel ./cmd/petrel

demo: build
	bin/petrel demo

build-typescript: $(NODE_MODULES)
	cd $(SDK) && npm run build

test:
	$(MAKE) test-all SAMPLE=-short

# MORE_SUITES holds further arguments of tools/runsuites.
test-all:
	$(MAKE) --jobs 3 compile-tests build build-typescript
	$(VECTOR_ENV) go run ./tools/runsuites $(SIMULATION_SUITES) --idle test-compute --idle test-portable --idle test-typescript-vectors \
	  --exclusive test-typescript-timed $(MORE_SUITES) $(TIMED_SUITES)

compile-tests:
	$(VECTOR_ENV) $(COMPILE_TESTS) ./...

test-services: $(call needs,compile-tests)
	$(VECTOR_ENV) go test $(TEST_FLAGS) $(SAMPLE) -p $(SERVICE_PARALLELISM) $(call select_shard,$(SERVICE_PACKAGES))

# The tests of field and group rerun themselves with every kernel that the CPU supports.
test-compute:
	$(VECTOR_ENV) go test $(TEST_FLAGS) $(SAMPLE) $(COMPUTE_PACKAGES)

# This build has only the portable kernel.
test-portable:
	CGO_ENABLED=0 GOEXPERIMENT= go test $(TEST_FLAGS) $(SAMPLE) $(call select_sample,$(PORTABLE_PACKAGES))

# The live heap of the simulation is small, so the default GOGC would collect constantly.
test-simulation:
	$(foreach package,$(SIMULATION_PACKAGES),GOGC=400 $(TEST_SHARD) $(SAMPLE) &&) true

# The test cache does not track the sources of the programs that these tests build.
test-clusters: $(call needs,compile-tests)
	$(foreach package,$(CLUSTER_PACKAGES),$(TEST_SHARD) -count 1 $(SAMPLE) &&) true

test-race:
	$(RACE_ENV) $(COMPILE_TESTS) -race ./...
	$(MAKE) --jobs 2 test-race-compute test-race-timed

# A seed of the simulation runs on one goroutine.
test-race-compute:
	$(RUN_AT_LOW_PRIORITY) env $(RACE_TEST) -p 2 -parallel 4 -skip '^TestSeeds$$|^TestRotationSeeds|^TestRosterSeeds|^TestLiarsAtAnyTiming' $(SIMULATION_PACKAGES) $(COMPUTE_PACKAGES)

test-race-timed: test-race-serial
	$(RACE_TEST) -p $(SERVICE_PARALLELISM) $(SERVICE_PACKAGES)

# One instrumented cluster fills eight cores.
test-race-serial:
	$(RACE_ENV) $(COMPILE_TESTS) -race $(RACE_PACKAGES)
	$(RACE_TEST) -p 1 -parallel 1 -count 1 $(RACE_PACKAGES)

test-race-quick: test-race-services test-race-subset

test-race-services:
	$(RACE_ENV) $(COMPILE_TESTS) -race $(call select_shard,$(QUICK_RACE_PACKAGES))
	$(RACE_TEST) -p $(SERVICE_PARALLELISM) $(call select_shard,$(QUICK_RACE_PACKAGES))

test-race-subset:
	$(RACE_ENV) $(COMPILE_TESTS) -race $(QUICK_RACE_SUBSET_PACKAGES) ./internal/testing/byzantinetest
	$(RACE_TEST) -p $(SERVICE_PARALLELISM) -run 'Concurrent|StagesMayComeInAnyOrder|StalledPreload|DuringBlockRecycling' $(QUICK_RACE_SUBSET_PACKAGES)
	$(RACE_TEST) -parallel 1 -run 'UnsignedListCausesRedo|BadSharesAreReplaced' ./internal/testing/byzantinetest

test-toolchains:
	for toolchain in $(KERNEL_TOOLCHAINS); do GOTOOLCHAIN=$$toolchain $(VECTOR_ENV) go test $(TEST_FLAGS) ./internal/crypto/... || exit; done

test-typescript: test-typescript-vectors test-typescript-timed

test-typescript-vectors: $(call needs,build-typescript)
	cd $(SDK) && node --test test/verify-vectors.test.js

test-typescript-timed: $(call needs,build build-typescript)
	cd $(SDK) && $(VECTOR_ENV) node --test $(TIMED_TYPESCRIPT_TESTS:%=test/%.test.js)

lint: lint-go lint-typescript

lint-go:
	test -z "$$(gofmt -l $$(git ls-files '*.go') | tee /dev/stderr)"
	$(VECTOR_ENV) go vet ./...
	$(VECTOR_ENV) go tool staticcheck ./...
	CGO_ENABLED=0 go vet ./internal/crypto/...
	CGO_ENABLED=0 go tool staticcheck ./internal/crypto/...
	GOOS=windows CGO_ENABLED=0 go build ./client/... ./protocol ./verify

lint-typescript: $(NODE_MODULES)
	cd $(SDK) && npm run lint

# The explorer's bundle is committed, so that a build needs only Go.
explorer: $(NODE_MODULES)
	cd $(SDK) && npm run explorer

release:
	scripts/release

clean:
	rm -rf bin dist

$(NODE_MODULES): $(SDK)/package-lock.json
	cd $(SDK) && npm ci --no-audit --no-fund
