"""The differentially private experts."""
