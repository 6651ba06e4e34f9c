PYTHON ?= python3
BIN := .venv/bin
# Most integration tests run a whole cluster, so a worker needs several cores.
TEST_WORKERS ?= $(shell echo $$(( ($$(nproc) + 2) / 3 )))
# Debian 11, 12 and 13 have etcd 3.3, 3.4 and 3.5. tests/etcd_programs.py finds them here.
TEST_ETCD := $(patsubst %,.venv/etcd-versions/%,bullseye bookworm trixie)

.PHONY: install demo test lint proto lock

install: .venv/.installed $(BIN)/etcd

.venv/.installed: pyproject.toml requirements.lock
	$(PYTHON) -m venv .venv
	$(BIN)/pip install --quiet --constraint requirements.lock --editable '.[dev]'
	touch $@

$(BIN)/etcd: | .venv/.installed
	scripts/install-etcd $@

.venv/etcd-versions/%: | .venv/.installed
	scripts/install-etcd $@ $*

demo: install
	$(BIN)/ringvet demo

test: install $(TEST_ETCD)
	scripts/install-chromium
	$(BIN)/pytest --numprocesses $(TEST_WORKERS) --dist loadgroup -rfEs

lint: install
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports

proto: install
	PATH=$(BIN):$$PATH python -m grpc_tools.protoc -Isrc --python_out=src --grpc_python_out=src \
		--mypy_out=src --mypy_grpc_out=src src/ringvet/transport/*.proto

lock:
	$(BIN)/pip freeze --exclude-editable | sed 's/+cpu$$//' > requirements.lock
