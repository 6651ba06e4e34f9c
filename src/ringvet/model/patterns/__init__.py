"""Fraud patterns, which reach the other banks without a release. See docs/protocol.md."""
