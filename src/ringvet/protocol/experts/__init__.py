"""The rules by which a bank's expert is submitted, reviewed and withdrawn. See docs/protocol.md."""
