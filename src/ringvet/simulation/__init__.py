"""Local clusters, synthetic data, attackers and fault injection."""
