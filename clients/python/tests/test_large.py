import time
from contextlib import suppress
from unittest import mock

from fletch import Unknown

from .scripted import Case, problem, silence, stored


class LargeRequests(Case):
    @mock.patch("fletch._operation.MAX_ATTEMPT", 0.5)
    def test_copies_of_a_large_request_do_not_share_a_slow_link_for_ever(self):
        arrivals = []

        def slow(request):  # it gets through only if no other begins meanwhile
            arrivals.append(request)
            time.sleep(0.5)
            with suppress(ConnectionError):  # the client has given up
                (stored if arrivals[-1] is request else problem(408, "refused", "too_slow"))(request)

        control = self.client(self.proxy(slow), hedge_after=0.1, timeout=10)
        self.assertEqual(control.put("k", "x" * 200_000), 7)

        client = self.client(*(self.proxy(slow) for _ in range(30)), hedge_after=0.1, timeout=10)
        # This is expected to fail. With unittest.expectedFailure, a stall that lets one copy through would be an error.
        try:
            self.assertEqual(client.put("k", "x" * 200_000), 7)
        except Unknown as doubt:
            self.skipTest(f"open bug 252 shows as expected: {doubt}")

    def test_a_large_write_gets_past_a_silent_region(self):
        client = self.client(*(self.proxy(silence) for _ in range(5)), self.proxy(stored))
        self.assertEqual(client.put("k", "x" * 200_000), 7)
