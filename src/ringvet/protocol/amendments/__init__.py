"""Changes of the charter: an operator proposes one, banks consent, and the leader enacts it."""
