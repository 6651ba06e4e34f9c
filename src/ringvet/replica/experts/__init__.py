"""A replica's part in publishing experts, which runs beside the turns. See docs/protocol.md."""
