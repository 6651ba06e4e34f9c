PYTHON ?= python3
BIN := .venv/bin
# Most integration tests run a whole cluster, so a worker needs several cores.
TEST_WORKERS ?= $(shell echo $$(( ($$(nproc) + 2) / 3 )))
# Debian 11, 12 and 13 have etcd 3.3, 3.4 and 3.5. tests/support/etcd_programs.py finds them here.
TEST_ETCD := $(patsubst %,.venv/etcd-versions/%,bullseye bookworm trixie)

.PHONY: install demo test lint proto lock

install: .venv/.compiled $(BIN)/etcd

.venv/.installed: pyproject.toml requirements.lock
	$(PYTHON) -m venv .venv
	$(BIN)/pip install --quiet --constraint requirements.lock --editable '.[dev]'
	touch $@

# Any change of the source invalidates the cached kernels.
.venv/.compiled: .venv/.installed $(shell find src -name '*.py')
	$(BIN)/python scripts/compile-scoring-kernels
	$(BIN)/python scripts/compile-training-kernels
	touch $@

$(BIN)/etcd: | .venv/.installed
	scripts/install-etcd $@

.venv/etcd-versions/%: | .venv/.installed
	scripts/install-etcd $@ $*

$(BIN)/promtool: | .venv/.installed
	scripts/install-promtool $@

$(BIN)/weed: | .venv/.installed
	scripts/install-s3-server $@

# Outside site-packages, from which LightGBM would import it in every bank's process.
.venv/pandas: | .venv/.installed
	$(BIN)/pip install --quiet --no-deps --target $@ 'pandas>=3,<4' python-dateutil six

demo: install
	$(BIN)/ringvet demo

test: install $(TEST_ETCD) $(BIN)/weed $(BIN)/promtool .venv/pandas
	scripts/install-chromium
	$(BIN)/python -m compileall -q src  # Tests start hundreds of processes, which may not write bytecode.
	$(BIN)/pytest --numprocesses $(TEST_WORKERS) --dist loadgroup -rfEs
	PYTHONPATH=.venv/pandas $(BIN)/pytest tests/unit/serving/test_scorer.py -k pandas -rfEs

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
