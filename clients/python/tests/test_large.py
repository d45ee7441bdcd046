import time
from contextlib import suppress
from unittest import expectedFailure, mock

from fletch import Refused, Unknown

from .scripted import Case, problem, silence, stored


class SlowLink(Case):
    @mock.patch("fletch._operation.MAX_ATTEMPT", 0.5)
    def setUp(self):
        """Makes the requests, since an expected failure would hide a failure of the control, and any outcome but the bug's."""
        arrivals, ended = [], []

        def slow(request):  # it gets through only if it has the link to itself from start to end
            arrivals.append(request)
            alone = len(arrivals) == len(ended) + 1
            for _ in range(50):  # in steps, so that a stall of this process lets nothing through
                time.sleep(0.01)
            ended.append(request)
            with suppress(ConnectionError):  # the client has given up
                (stored if alone and arrivals[-1] is request else problem(408, "refused", "too_slow"))(request)

        control = self.client(self.proxy(slow), hedge_after=0.1, timeout=10)
        self.assertEqual(control.put("k", "x" * 200_000), 7)

        proxies = [self.proxy(slow) for _ in range(30)]
        self.doubt = None
        try:
            for _ in range(5):  # one might get through by luck
                self.assertEqual(self.client(*proxies, hedge_after=0.1, timeout=10).put("k", "x" * 200_000), 7)
        except Unknown as doubt:
            self.doubt = doubt
        except Refused as refusal:  # the time ran out between two copies
            self.assertEqual(refusal.code, "too_slow")
            self.doubt = refusal

    @expectedFailure  # bug 252 is open
    def test_copies_of_a_large_request_do_not_share_a_slow_link_for_ever(self):
        self.assertIsNone(self.doubt)


class LargeRequests(Case):
    def test_a_large_write_gets_past_a_silent_region(self):
        client = self.client(*(self.proxy(silence) for _ in range(5)), self.proxy(stored))
        self.assertEqual(client.put("k", "x" * 200_000), 7)
