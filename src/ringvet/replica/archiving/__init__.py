"""Moves the objects of old checkpoints to the archives, and keeps the archives complete."""
