"""The scoring server. See docs/serving.md."""
