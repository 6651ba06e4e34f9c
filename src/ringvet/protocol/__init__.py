"""Records, signatures and the ring state fold, without I/O or torch."""
