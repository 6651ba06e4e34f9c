"""The stream check: a limit on how much of a split turn's gradient may share one input direction.

A backdoor needs rows that share a trigger and whose logits are pushed down. Honest turns push down
hard negatives, which are spread like the other rows. The check needs neither head nor trigger.
"""
