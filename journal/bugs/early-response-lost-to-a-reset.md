# A client with `Connection: close` got a reset instead of 413

**Found by** an independent test of the server. Python's `urllib` got "Connection reset by peer" for each body over 4 MiB. An early 401 or 503 was lost alike.

**Cause.** The server answered before the body had arrived, and closed the socket with unread data, so the kernel sent a reset.

**Fix.** Every connection counts as keep-alive until its request has arrived, so uvicorn discards the rest of a refused body. The connection is closed then. Draining in the application would have held an open request for each refusal, and missed the protocol's own 503.

**Test.** `test_early_response_reaches_a_client_that_asked_to_close`.

**Cost.** The server reads a refused body for up to the request timeout of 10 s, as it did on other connections. An early response has no `connection: close` header.
