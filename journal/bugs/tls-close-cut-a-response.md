# A large HTTPS response was cut off when its connection closed

**Found by** an independent test of the scoring server. With `Connection: close`, 5,000 rows at 1 Mbit/s gave status 200 and a short body.

**Cause.** uvloop has one timeout for sending the pending bytes and for the client's `close_notify`. It was 1 s, since an idle client never sends that alert and would delay each shutdown.

**Fix.** That timeout is an hour, and `TCP_USER_TIMEOUT` ends a client that stops reading, as without TLS. Within 1 s after the TLS layer of a closing connection is empty, the server shuts down the socket's input.
The transport then sends its remaining bytes and closes.

**Test.** `test_slow_client_that_asked_to_close_gets_the_whole_response` in `test_tls_responses.py`.
