"""A bank's expert: its privacy budget, training, publication and reviews."""
