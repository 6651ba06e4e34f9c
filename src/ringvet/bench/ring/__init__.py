"""`ringvet bench ring`: times a ring of real processes, on one machine or on several."""
