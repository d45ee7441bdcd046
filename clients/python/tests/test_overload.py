import unittest
import uuid
from unittest import mock

from fletch import Refused, Unknown
from fletch._errors import Failure
from fletch._operation import backoff
from fletch._throttle import Throttle, names_of

from .scripted import Case, answer, hang_up, problem, stored

overloaded = problem(429, "refused", "overloaded", retry_after=3600)  # A test that waited for this would hang.


class Overload(Case):
    def test_a_turn_beyond_the_deadline_ends_the_call_at_once_and_a_doubt_stays(self):
        for first, kind in (overloaded, Refused), (hang_up, Unknown):
            with self.assertRaises(kind) as caught:
                self.client(self.proxy(first, overloaded)).put("k", 1, timeout=3000)
            self.assertGreaterEqual(caught.exception.retry_after, 3600)

    def test_an_operation_returns_to_the_proxy_that_gave_its_turn(self):
        first = self.proxy(problem(503, "refused", "unavailable"), stored)
        second = self.proxy(problem(429, "refused", "overloaded", retry_after=1), stored)
        with mock.patch("fletch._proxies.AVOID_FOR", 0):
            self.client(first, second, hedge_after=60).put("k", 1)
        self.assertEqual([len(first.requests), len(second.requests)], [1, 2])

    def test_a_diverted_operation_moves_on_and_stays_only_as_a_last_resort(self):
        def divert(request):
            (stored if request.headers["Fletch-Last-Resort"] else problem(503, "refused", "unavailable"))(request)

        for proxies, asked in ([self.proxy(divert), self.proxy(stored)], [1, 1]), ([self.proxy(divert)], [2]):
            self.client(*proxies, hedge_after=60).put("k", 1)
            self.assertEqual([len(proxy.requests) for proxy in proxies], asked)

    def test_what_is_being_refused_is_not_sent_and_the_rest_is(self):
        called = answer(200, {"result": 1, "versions": {}})
        proxy = self.proxy(lambda request: (overloaded if request.headers["Fletch-Priority"] == "low" else called)(request))
        client = self.client(proxy)
        for cart in range(200):
            with self.assertRaises(Refused) as caught:
                client.call("shop.hold", write=[f"cart/{cart}", "block"], priority="low")
            self.assertEqual(caught.exception.code, "overloaded")
        self.assertLess(len(proxy.requests), 100)
        client.call("shop.hold", write=["cart/1", "block"])


class Throttling(unittest.TestCase):
    def setUp(self):
        self.throttle = Throttle()

    def offer(self, count, block, refused=False, now=0, action="checkout"):
        """Offers requests that each have a cart of their own, and returns how many were sent."""
        sent = 0
        for _ in range(count):
            names = names_of(action, [f"cart/{uuid.uuid4()}", block, "ledger"])
            if not self.throttle.holds_back(names, now):
                sent += 1
                self.throttle.learn(names, Failure(Refused, "no", 429, "overloaded", retry_after=5) if refused else b"", now)
        return sent

    def test_only_what_is_being_refused_is_held_back_until_its_probes_are_answered(self):
        self.assertIn(self.offer(2000, "block/hot", refused=True), range(60, 220))
        self.assertEqual(self.offer(50, "block/quiet"), 50)
        self.assertEqual(self.offer(50, "block/hot", action="release"), 50)
        self.offer(1000, "block/hot")
        self.assertEqual(self.offer(50, "block/hot"), 50)

    def test_refusals_are_forgotten_once_their_turn_has_passed(self):
        self.offer(200, "block/hot", refused=True)
        self.assertEqual(self.offer(20, "block/hot", refused=True, now=6), 20)

    def test_returns_are_spread_over_the_second_after_their_turn_or_over_half_of_the_time_that_is_left(self):
        for left, last in (30, 8), (7.5, 7.25):
            waits = [backoff(0.05, 7, left) for _ in range(100)]
            self.assertTrue(7 <= min(waits) and max(waits) <= last)
            self.assertGreater(max(waits) - min(waits), (last - 7) / 2)
