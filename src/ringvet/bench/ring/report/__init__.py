"""Where the time of a ring benchmark went, from the files that its machines left."""
