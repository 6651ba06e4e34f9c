"""Settings that every test process, and each of its children, starts with."""

import os

# Workers run in parallel, and thread pools that each span every core would starve one another.
for variable in ("OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS", "POLARS_MAX_THREADS"):
    os.environ.setdefault(variable, "2" if variable.startswith("POLARS") else "1")


def pytest_collection_modifyitems(items):
    """Start the longest test first, so that the other workers do not end up waiting for it."""
    items.sort(key=lambda item: item.path.name != "test_upgrade_from_release.py")
