# GOEXPERIMENT=simd compiles the AVX-512 and AVX2 kernels in. The binary selects one at run time.
VECTOR_ENV := CGO_ENABLED=0 GOEXPERIMENT=simd
# One release of each Go version that the vector kernels support.
KERNEL_TOOLCHAINS := go1.26.8 go1.27.3
COMMIT := $(shell git describe --always --dirty --abbrev=40 --exclude='*' 2>/dev/null)
SDK := sdk/typescript
NODE_MODULES := $(SDK)/node_modules/.package-lock.json

# Packages run one at a time, because several start whole clusters, which starve each other.
TEST_FLAGS := -p 1 -timeout 120m
# -p 1 would also compile one package at a time, so this command first fills the build cache.
COMPILE_TESTS := go list -test -deps -export -f '{{""}}'
# Instrumented arithmetic is too slow for short rounds. GOFLAGS also reaches the operators that tests build.
ARITHMETIC_PACKAGES := petrel.example/petrel/internal/crypto/field filippo.io/edwards25519/... crypto/internal/fips140/edwards25519/...
RACE_ENV := $(VECTOR_ENV) CGO_ENABLED=1 GOFLAGS="$(GOFLAGS) $(ARITHMETIC_PACKAGES:%=-gcflags=%=-race=false)"
RACE_TEST := $(RACE_ENV) go test -race $(TEST_FLAGS)
RACE_PACKAGES := ./...

.PHONY: build demo test test-go test-race test-race-quick test-toolchains test-typescript lint explorer release clean

build:
	$(VECTOR_ENV) go build -trimpath -ldflags "-X petrel.example/petrel/internal/platform/buildinfo.commit=$(COMMIT)" -o bin/petrel ./cmd/petrel

demo: build
	bin/petrel demo

test: test-go test-typescript

# The tests of field and group rerun themselves with every kernel that the CPU supports.
# The second command tests the build that has only the portable kernel.
test-go:
	$(VECTOR_ENV) $(COMPILE_TESTS) ./...
	$(VECTOR_ENV) go test $(TEST_FLAGS) ./...
	CGO_ENABLED=0 go test ./internal/crypto/... ./internal/roundrecord ./protocol ./verify

# A seed of the simulation runs on one goroutine. One instrumented cluster fills eight cores.
test-race:
	$(RACE_ENV) $(COMPILE_TESTS) -race $(RACE_PACKAGES)
	$(RACE_TEST) -parallel 1 -skip '^TestSeeds$$' $(RACE_PACKAGES)

test-race-quick:
	$(RACE_ENV) $(COMPILE_TESTS) -race ./internal/peer/... ./internal/service/... ./internal/testing/byzantinetest
	$(RACE_TEST) ./internal/peer/... ./internal/service/mixer ./internal/service/archive ./internal/service/replication ./internal/operator/api ./client
	$(RACE_TEST) -run 'Concurrent|StagesMayComeInAnyOrder|StalledPreload|DuringBlockRecycling' ./internal/crypto/shuffle ./internal/crypto/elgamal ./internal/service/admission
	$(RACE_TEST) -parallel 1 -run 'UnsignedListCausesRedo|BadSharesAreReplaced' ./internal/testing/byzantinetest

test-toolchains:
	for toolchain in $(KERNEL_TOOLCHAINS); do GOTOOLCHAIN=$$toolchain $(VECTOR_ENV) go test -timeout 60m ./internal/crypto/... || exit; done

test-typescript: build $(NODE_MODULES)
	cd $(SDK) && $(VECTOR_ENV) npm test

lint: $(NODE_MODULES)
	test -z "$$(gofmt -l $$(git ls-files '*.go') | tee /dev/stderr)"
	$(VECTOR_ENV) go vet ./...
	$(VECTOR_ENV) go tool staticcheck ./...
	CGO_ENABLED=0 go vet ./internal/crypto/...
	CGO_ENABLED=0 go tool staticcheck ./internal/crypto/...
	GOOS=windows CGO_ENABLED=0 go build ./client/... ./protocol ./verify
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
