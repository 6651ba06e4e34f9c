"""Backbone, end layers, delta codec and split training."""
