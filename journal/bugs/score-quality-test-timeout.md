# The test of small banks' scores reached its timeout

Found by the full suite on a machine whose host took a fifth of the processor time. The test took 847 s in one run, and failed after about 900 s, its timeout, in the next.

**Cause.** It trained six rings one after another on one thread, beside the suite's many clusters. A ring takes 22 s on an idle machine, as it does with 0.5.0.

**Fix.** The rings train in parallel processes. The seeds, the limit and the timeout are unchanged.
