"""Read-only web view and HTML report of a run."""
