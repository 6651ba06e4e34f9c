"""Split learning around a ring of banks, with every update vetted for backdoors."""
