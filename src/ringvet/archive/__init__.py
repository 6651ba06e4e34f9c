"""Archives: storage outside the replicas for objects that they no longer keep."""
