# Bug 1115: Python never renewed its token for a large write on a slow link

State: fixed

Found by: a test of the clients and balancers from outside

**How it showed.** A transaction of 1 MB at 2 Mbit/s, with a revoked token, ended as unknown after 30 s. The token source was never asked.

**Cause.** A proxy refuses after the head, and hangs up half a second later. `http.client` sends the whole body before it reads, so the client saw only the broken connection.

**Fix.** If the connection breaks while a request is sent, the client still reads the answer. If there is none, the attempt is unknown as before. Go's and Node's HTTP libraries read while they send.

**Test.** `test_an_answer_is_read_though_the_proxy_hung_up_on_the_body`.

**Cost.** None.
