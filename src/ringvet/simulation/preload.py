"""Imported once by the fork server, so that every replica and bank shares these pages."""

import atexit
import gc
import importlib
import os

# Each process would otherwise start one thread per core in each of these libraries.
os.environ.setdefault("POLARS_MAX_THREADS", "2")
os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
os.environ.setdefault("GRPC_VERBOSITY", "ERROR")

gc.disable()
for module_name in (
    "ringvet.bank.service",
    "ringvet.replica.service",
    "ringvet.simulation.run",
    "ringvet.model.kernels.layers",
):
    importlib.import_module(module_name)
# Each process would otherwise repeat this before it loads its first kernel.
importlib.import_module("numba.core.registry").cpu_target.target_context.refresh()

# Without this, the first collection in each child writes to, and so copies, every shared object.
gc.freeze()
gc.enable()
# The fork server has no state to save, and must not outlive the simulator by a slow teardown.
atexit.register(os._exit, 0)
