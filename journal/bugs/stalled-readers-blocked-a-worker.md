# Clients that stopped reading made a worker refuse every request

**Found by** an independent test of the server. 260 connections pipelined `GET /healthz` and read nothing. After 100 s all were open, and a valid request got 503.

**Cause.** Sending had no timeout. Each request that waited for the write buffer counted towards the 256 open requests.

**Fix.** `TCP_USER_TIMEOUT` makes the kernel abort a connection whose client accepts no pending byte for 10 s. Unlike a timer in `pause_writing`, it also covers TLS and a transport that is closing. uvicorn reports a lost connection only to the last pipelined request, and the running one then logged a traceback, so the protocol now marks that one too.

**Test.** `test_client_that_stops_reading_loses_its_connection_and_open_request`.

**Cost.** A client or link that stalls for 10 s during a response must repeat the request. For those 10 s, 256 stalled clients still fill a worker, as 256 slow senders do. Linux before 5.11 may apply the timeout late to a full receive window.
