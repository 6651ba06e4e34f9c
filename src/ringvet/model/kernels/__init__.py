"""Numba kernels for the CPU. They do not check bounds.

Importing Numba costs time and memory, so import this package only where a kernel will run.
"""
