# Needs only make and one of micromamba, mamba or conda. Each target sets up what it needs.

PREFIX ?= $(HOME)/.local
BUILD ?= build
BASE ?= HEAD
SANITIZER ?= address,undefined

export ENVIRONMENT := $(CURDIR)/.env
export PATH := $(ENVIRONMENT)/bin:$(PATH)
export PYTHONNOUSERSITE := 1
export RC_PARAMS ?= seed=1
# Unit tests with deadlines, which other work on the machine could make them miss.
export QUIET_UNITS := RelayTest|AHolderThatKeptOneReadWaiting|WorkMemory|AFeedWaitsForASlowBuilder
export SHELLCUBE_BIN := $(abspath $(BUILD))/bin

.PHONY: help environment page build build-all earlier demo check test test-busy test-quiet lint format sanitize test-install test-systemd install dist bench clean
.NOTPARALLEL:

help: ## Lists the targets
	@sed -n 's/^\([a-z-]*\):.*## \(.*\)/make \1\t\2/p' Makefile | expand -t 18

environment: ## Makes .env, which holds the compiler and every library
	@scripts/environment.sh

WEB_PACKAGES := web/node_modules/.package-lock.json
PAGE := $(BUILD)/share/explorer/index.html

$(WEB_PACKAGES): web/package-lock.json | environment
	@cd web && npm ci --loglevel=error

$(PAGE): $(WEB_PACKAGES) $(shell find web/src web/public) web/index.html web/vite.config.ts
	@cd web && npm run --silent build -- --outDir "$(abspath $(@D))"

page: environment $(PAGE) ## Builds only the explorer's page

build: page ## Builds the programs into build/bin
	@scripts/build.sh "$(BUILD)" programs

build-all: page
	@scripts/build.sh "$(BUILD)" all

demo: build ## Starts a local cluster, loads sample facts and answers a few queries
	@scripts/demo.sh "$(BUILD)/bin" demo

check: build-all ## Runs the linters on what has changed since BASE, and the quick tests
	@scripts/check.sh "$(BUILD)" "$(BASE)"

test: test-busy test-quiet ## Runs the tests; ARGS go to pytest

CTEST = env ctest --test-dir "$(BUILD)" --output-on-failure --parallel $$(nproc) --timeout 900
# pytest exits with 5 if ARGS choose none of a phase's tests.
PYTEST = env pytest --numprocesses auto -m $(1) $(ARGS) $(if $(ARGS),|| [ $$? = 5 ])

test-busy: build-all
	@$(CTEST) --exclude-regex '$(QUIET_UNITS)'; units=$$?; $(call PYTEST,'not quiet') && exit $$units

# Those with limits on memory or time, which other work on the machine could make them miss.
test-quiet: build-all
	@$(CTEST) --tests-regex '$(QUIET_UNITS)'; units=$$?; $(call PYTEST,quiet) && exit $$units

earlier: environment ## Builds earlier releases, so that the tests can upgrade from them
	@scripts/earlier.sh build-earlier

lint: build ## Runs the formatters' checks and the linters
	@scripts/lint.sh "$(BUILD)"

format: environment $(WEB_PACKAGES) ## Formats the source
	@scripts/lint.sh --fix

sanitize: build ## Runs tests under SANITIZER: address,undefined or thread
	@scripts/sanitize.sh "$(SANITIZER)" $(ARGS)

test-install: environment ## Installs the last commit from a clone and a bundle, and runs each with the clone gone
	@scripts/check-install.sh "file://$(CURDIR)"

test-systemd: build ## Checks the systemd units in an emulated Debian; needs root
	@tests/systemd/run.sh "$(BUILD)"

install: build ## Installs into PREFIX, by default ~/.local
	@env python packaging/bundle.py install "$(BUILD)" "$(DESTDIR)$(PREFIX)"

dist: build ## Makes a bundle in dist/ that runs wherever it is unpacked
	@env python packaging/bundle.py dist "$(BUILD)" dist

bench: build ## Runs the benchmark beside DuckDB and ClickHouse; ARGS=--help lists its options
	@PYTHONPATH=tools python -m bench --tools "$(BUILD)/bin" $(ARGS)

clean: ## Removes what was built, but not .env or the demo's cluster
	rm -rf build build-* dist
