# Bug 323: with one URL, the Python client failed for minutes after its idle connections were forgotten

State: fixed

Found by: a tester of the clients and connectors

**How it showed.** A firewall dropped 50 idle connections. Each later write ended as unknown after 30 s, while a new client worked.

**Cause.** Each attempt took another dead connection.

**Fix.** When a connection fails, and its proxy has not been heard since the attempt began, the idle ones are closed too. The same goes for the opening of a watch.

**Test.** `test_idle_connections_that_were_forgotten_cost_one_attempt_in_all`, in `clients/python/tests/test_retry.py`.

**Cost.** After a silence, new connections to that proxy.
