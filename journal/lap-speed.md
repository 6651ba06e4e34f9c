# The lap of 240 banks on the faster step

**The question, written before the run.** [The new kernels](branch-kernels.md) and [the pool of workers](stragglers.md) were timed on one machine.
Does a deployment of 240 banks with 2M rows each, with scorers and with replicas on shared 8-core machines, now take 7.5 s a turn, and do its votes and its model stay the same?
If not, what does the leader wait for? The banks need over 300 GiB, and the replicas need links of their own.
