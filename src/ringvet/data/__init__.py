"""Schema, loading, encoding and sampling of transaction files."""
