import time
from unittest import mock

from fletch import Client, Refused, Unknown

from .scripted import Case, answer, problem, silence, stored

HIGHEST_EPOCH = "18446744073709551615"


def revived(epoch):
    """Acts as a cluster whose keys take only IDs of its epoch."""

    def act(request):
        if request.command == "GET" or epoch == "0" or request.headers["Idempotency-Key"].endswith(f".{epoch}"):
            answer(200, {"key": "k", "version": 7}, Fletch_Epoch=epoch)(request)
        else:
            answer(410, {"outcome": "unknown", "code": "old_epoch"}, Fletch_Epoch=epoch)(request)

    return act


def writes(proxy):
    return ["Idempotency-Key" in headers for _, headers in proxy.requests]


class Epochs(Case):
    def new_client(self, *proxies, **options):
        return self.enterContext(Client([proxy.url for proxy in proxies], "secret", timeout=5, **options))

    def test_an_id_is_not_replaced_however_soon_its_epoch_ends(self):
        """The write's first copy may have run, and the recovery may have passed while this machine's clocks stood still."""
        proxy = self.proxy(revived("0"), revived("1"))
        client = self.new_client(proxy)
        client.get("k")
        with self.assertRaises(Unknown) as caught:
            client.put("k", 1)
        self.assertEqual(caught.exception.code, "old_epoch")
        client.put("k", 1)
        self.assertEqual(writes(proxy), [False, True, True])

    def test_a_new_or_idle_client_learns_the_epoch_past_a_silent_proxy(self):
        proxy = self.proxy(revived("1"))
        client = self.new_client(self.proxy(silence), proxy, hedge_after=0.1)
        client.put("k", 1)
        proxy.acts = [revived(HIGHEST_EPOCH)]
        with mock.patch("time.time", lambda now=time.time: now() + 600):
            client.put("k", 1)

    @mock.patch("fletch._proxies.AVOID_FOR", 0.3)
    def test_a_first_write_goes_to_the_proxy_that_told_the_epoch(self):
        def refuse_slowly(request):
            time.sleep(0.2)
            answer(503, {"outcome": "refused", "code": "unavailable"})(request)

        failing = [self.proxy(refuse_slowly) for _ in range(4)]
        self.new_client(*failing, self.proxy(revived("1"))).put("k", 1)
        self.assertFalse(any(any(writes(proxy)) for proxy in failing))

    def test_a_busy_client_asks_for_the_epoch_only_once(self):
        for act in stored, revived("0"):
            proxy = self.proxy(act)
            client = self.new_client(proxy)
            client.put("k", 1)
            client.put("k", 1)
            self.assertEqual(writes(proxy), [False, True, True])

    def test_a_write_is_refused_unsent_if_no_proxy_tells_the_epoch(self):
        proxy = self.proxy(problem(401, "refused", "unauthorized"), problem(404, "refused", "not_found"), stored)
        client = self.new_client(proxy)
        self.assertRaises(Refused, client.put, "k", 1)
        client.put("k", 1)
        self.assertEqual(writes(proxy), [False, False, True])
