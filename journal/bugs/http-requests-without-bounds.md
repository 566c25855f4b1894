# An HTTP client could exhaust the controller's memory and threads

**Found by** independent testers (models) of the clients and of the resources.

**Symptom.** 405 bytes to the monitoring listener allocated 800 MiB. 300 idle connections aborted a controller with a limit of 256 tasks. A client that
sent one byte at a time delayed a stop.

**Cause.** cpp-httplib 0.11 applies its body limit only to `Content-Length`. Compressed and chunked bodies, bodies without a length, the request line and
the number of headers have no limit, and each byte range copies the response. Its timeout is for each read. The thread pool did not catch a failed start of a thread.

**Fix.** The server gives the library its own stream, which limits the bytes of a request and the total wait for the client. Compressed requests are
refused, ranges are ignored, and responses are never compressed with Brotli. The monitoring listener has 32 threads.

A small pool alone would let 32 idle connections hide `/active` from HAProxy, which would close every client. So a connection that has waited for its client for 100 ms
is closed as soon as another one needs a thread. A stop uses the same rule.

**Cost.** While all threads are taken, a scrape over a slow link may be cut off.

**Tests.** `tests/e2e/test_http_limits.py`. All eight fail on 3.0.0.

**A regression of this fix.** An independent tester (a model) found that 200 idle connections delayed `/active` beyond HAProxy's 500 ms, because each got 100 ms of a thread.
Idle time in the listen queue now counts (`test_connections_that_were_idle_in_the_listen_queue_get_no_further_time`).
