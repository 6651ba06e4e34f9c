"""The bank process: trainer, verifier and end-layer store."""
