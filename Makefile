PYTHON ?= python3
BIN := .venv/bin
INSTALL_STAMP := .venv/.installed
DEMO_STAMP := .venv/.demo-installed
DBT := .venv/dbt/bin/dbt
SEQUELIZE_MODULES := tests/serving/wire/sequelize/node_modules

# A test starts several server and pipeline processes, so each pytest worker gets over 2 cores.
TEST_WORKERS ?= $(shell $(PYTHON) -c "print(max(2, $$(nproc 2>/dev/null || getconf _NPROCESSORS_ONLN) * 3 // 7))")
PYTEST := $(BIN)/pytest --numprocesses $(TEST_WORKERS) --dist loadfile --no-loadscope-reorder

# Installation, compilation and the linters overlap.
MAKEFLAGS += --jobs=8
# Many images set this. Each pytest worker would then compile every test file, at every run.
unexport PYTHONDONTWRITEBYTECODE

.PHONY: install install-servers compile prepare-test test test-quick test-unit demo lint

install: $(INSTALL_STAMP)

install-servers: install
	$(BIN)/python -m tests.install_servers

# Without bytecode, each node would compile the sources: a quarter of its start.
compile: install
	$(BIN)/python -m compileall -q -j 0 src
	$(BIN)/python -m tests.compile_kernels

prepare-test: compile install-servers $(DBT)

test: prepare-test $(SEQUELIZE_MODULES)
	$(PYTEST) -ra --durations 15

test-quick: compile install-servers
	$(PYTEST) --quiet -m 'not slow'

test-unit: compile
	$(PYTEST) --quiet -m 'unit and not slow'

demo: $(DEMO_STAMP)
	$(BIN)/crossfeed demo

lint: install
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports

# dbt's pins conflict with mypy's, so the extra `dbt` gets an environment of its own.
$(DBT): pyproject.toml | $(BIN)/pip
	$(PYTHON) -m venv .venv/dbt
	$(PYTHON) -c 'import tomllib; print(*tomllib.load(open("$<", "rb"))["project"]["optional-dependencies"]["dbt"])' \
		| xargs .venv/dbt/bin/python -m pip install --quiet
	@touch $@

# Without npm, the test of Sequelize is skipped.
$(SEQUELIZE_MODULES): tests/serving/wire/sequelize/package.json
	if command -v npm; then cd $(@D) && npm install --no-audit --no-fund --ignore-scripts --no-package-lock --no-update-notifier; fi

# pip is the target because venv creates it last, so an interrupted creation is repeated.
$(BIN)/pip:
	@$(PYTHON) -c 'import sys; sys.exit(sys.version_info < (3, 11))' || { \
		echo "Crossfeed needs Python 3.11 or newer. '$(PYTHON) --version' prints: $$($(PYTHON) --version 2>&1)"; \
		echo "Select another interpreter with, for example: make $(MAKECMDGOALS) PYTHON=python3.12"; \
		exit 1; } >&2
	$(PYTHON) -m venv .venv

# pip compiles bytecode on one core. Like pip, this ignores the files that do not compile.
$(INSTALL_STAMP): pyproject.toml | $(BIN)/pip
	$(BIN)/python -m pip install --quiet --no-compile --editable '.[dev]'
	-$(BIN)/python -m compileall -qq -j 0 .venv/lib
	@touch $@ $(DEMO_STAMP)

$(DEMO_STAMP): pyproject.toml | $(BIN)/pip
	$(BIN)/python -m pip install --quiet --editable .
	@touch $@
