import contextlib
import threading
import time
from itertools import islice
from unittest import mock

from fletch import Event, Refused

from .scripted import Case, answer, problem, silence, stream


def state(version):
    return "object", {"key": "k", "version": version, "value": version}


def seen(version):
    return Event("object", "k", version, version)


def heartbeats(request):
    request.close_connection = True
    with contextlib.suppress(OSError):
        while True:
            request.wfile.write(b":\n\n")
            time.sleep(0.02)


STALE, LIVE = Event("stale", "k"), Event("live", "k")


class Watches(Case):
    def expect(self, proxies, *events):
        with self.client(*proxies).watch(["k"]) as watch:
            self.assertEqual(list(islice(watch, len(events))), list(events))

    def test_a_new_stream_repeats_nothing_and_half_an_event_is_none(self):
        broken = self.proxy(stream(state(1), b'event: object\ndata: {"key": "k", "version": 2}\n'))
        self.expect([broken, self.proxy(stream(state(1), state(3)))], seen(1), STALE, LIVE, seen(3))

    def test_another_cluster_may_have_another_value_at_the_same_version(self) -> None:
        other = self.proxy(stream(("object", {"key": "k", "version": 1, "value": True})))
        self.expect([self.proxy(stream(state(1))), other], seen(1), STALE, Event("object", "k", 1, True), LIVE)

    def test_it_applies_a_change_and_starts_a_new_stream_if_one_does_not_fit(self):
        for misfit in b"PQQPR", b"PQQ~R7", b"QQP", b"PQ!":
            changes = [b"event: changes\ndata: %s\n\n" % data for data in (b"PQQPR2", misfit)]
            first = self.proxy(stream(b'event: object\ndata: {"key":"k","version":1,"value":1}\n\n', *changes, then=heartbeats))
            self.expect([first, self.proxy(stream(state(9)))], seen(1), seen(2), STALE, seen(9), LIVE)

    @mock.patch("fletch._lease.SILENCE", 0)
    @mock.patch("fletch._lease.FIRST_LEASE", 600)
    def test_a_stream_that_was_slow_to_begin_is_not_live_under_its_first_lease(self) -> None:
        self.expect([self.proxy(stream(state(1), b": 0 600000\n\n", state(2), then=heartbeats))], seen(1), STALE, seen(2))

    @mock.patch("fletch._watch.SILENCE", 0.5)
    def test_it_leaves_a_silent_proxy(self):
        self.expect([self.proxy(stream(state(1), then=silence)), self.proxy(stream(state(2)))], seen(1), STALE, seen(2), LIVE)

    @mock.patch("fletch._watch.FIRST_PATIENCE", 0.1)
    def test_it_leaves_a_proxy_where_a_key_stays_stale(self):
        cut_off = self.proxy(stream(state(1), ("stale", {"key": "k"}), then=heartbeats))
        self.expect([cut_off, self.proxy(stream(state(2)))], seen(1), STALE, seen(2), LIVE)

    @mock.patch("fletch._watch.FIRST_PATIENCE", 0.1)
    def test_it_asks_its_only_url_again_if_a_key_stays_stale(self) -> None:
        balancer = self.proxy(stream(state(1), ("stale", {"key": "k"}), b": 600000 1200000\n\n", then=heartbeats), stream(state(2)))
        self.expect([balancer], seen(1), STALE, seen(2), LIVE)

    def test_it_ends_only_if_it_is_too_long_for_the_servers_at_all_its_urls(self) -> None:
        for status in 400, 414, 431:
            too_long = answer(status, b"<html>")
            self.expect([self.proxy(stream(state(1))), self.proxy(too_long), self.proxy(stream(state(2)))], seen(1), STALE, seen(2), LIVE)
            balancer = self.proxy(answer(502, b"<html>"), too_long, problem(403, "refused", "forbidden"))
            with self.assertRaisesRegex(Refused, f"{status}.*too long"):
                list(self.client(balancer).watch(["k"]))

    @mock.patch("fletch._watch.SILENCE", 600)
    @mock.patch("fletch._lease.SILENCE", 600)
    @mock.patch("fletch._lease.FIRST_LEASE", 600)
    def test_it_is_live_only_under_a_lease_though_its_proxy_stood_still_unawares(self):
        told, thawed = threading.Event(), threading.Event()

        def frozen(request):
            request.close_connection = True
            request.wfile.write(b": 0 500\n\n")
            told.wait(60)  # so only the end of the lease can tell
            thawed.set()
            with contextlib.suppress(OSError):
                for age in range(0, 60_000, 200):
                    request.wfile.write(b": %d %d\n\n" % (age, age + 1500))
                    time.sleep(0.2)

        with self.client(self.proxy(stream(state(1), then=frozen)), self.proxy(stream(state(2)))).watch(["k"]) as watch:
            self.assertEqual(next(watch), seen(1))
            self.assertEqual(next(watch), STALE)
            self.assertFalse(thawed.is_set())
            told.set()
            self.assertEqual(list(islice(watch, 2)), [seen(2), LIVE])

    def test_it_is_stale_while_its_heartbeats_alone_are_late(self):
        def crawl(request):
            request.close_connection = True
            for age in range(9):
                request.wfile.write(b": %d\n\n" % age)
                time.sleep(0.5)
            request.wfile.write(b': 60000\n\nevent: object\ndata: {"key": "k", "version": 2, "value": 2}\n\n')

        self.expect([self.proxy(stream(state(1), then=crawl))], seen(1), STALE, LIVE, seen(2))

    @mock.patch("fletch._watch.FIRST_PATIENCE", 0.01)
    def test_it_is_stale_while_an_event_trickles_in_and_waits_for_its_end(self):
        told = threading.Event()

        def trickle(request):
            request.close_connection = True
            for _ in range(400):
                request.wfile.write(b" ")
                if told.wait(0.05):
                    for piece in b'"version": 2,', b'"value": 2', b"}\n", b"\n":
                        time.sleep(0.05)
                        request.wfile.write(piece)
                    return

        slow = self.proxy(stream(state(1), b'event: object\ndata: {"key": "k",', then=trickle))
        with self.client(slow, self.proxy(stream(state(3)))).watch(["k"]) as watch:
            self.assertEqual([next(watch), next(watch)], [seen(1), STALE])
            told.set()
            self.assertEqual(next(watch), seen(2))

    @mock.patch("fletch._watch.FIRST_PATIENCE", 0.01)
    @mock.patch("fletch._watch.Lease.ended", True)
    def test_it_stays_while_its_first_states_come_slowly(self):
        def drip(request):
            request.close_connection = True
            with contextlib.suppress(OSError):
                for key in "abcde":
                    request.wfile.write(b'event: object\ndata: {"key": "%s", "version": 1}\n\n' % key.encode())
                    time.sleep(0.1)

        with self.client(self.proxy(stream(then=drip), problem(403, "refused", "forbidden"))).watch(list("abcde")) as watch:
            self.assertEqual([*islice((event.key for event in watch if event.type == "object"), 5)], list("abcde"))

    def test_it_ends_only_on_a_lasting_refusal(self):
        proxy = self.proxy(problem(503, "refused", "unavailable"), problem(403, "refused", "forbidden"))
        with self.assertRaises(Refused) as caught:
            list(self.client(proxy).watch(["k"]))
        self.assertEqual(caught.exception.code, "forbidden")

    def test_another_thread_can_close_it(self):
        watch = self.client(self.proxy(stream(state(1), then=heartbeats))).watch(["k"])
        self.assertEqual(next(watch), seen(1))
        threading.Timer(0.1, watch.close).start()
        self.assertEqual(list(watch), [])

    def test_it_outlasts_a_failure_of_its_token_source(self):
        source = mock.Mock(side_effect=[OSError("the login service is restarting"), "fresh"])
        with self.client(self.proxy(stream(state(1))), token=source).watch(["k"]) as watch:
            self.assertEqual(next(event for event in watch if event.type == "object"), seen(1))

    @mock.patch("fletch._watch.SILENCE", 0.3)
    @mock.patch("fletch._proxies.AVOID_FOR", 0.5)
    def test_a_watch_gets_past_a_silent_region(self):
        client = self.client(*(self.proxy(silence) for _ in range(4)), self.proxy(stream(state(7))))
        with client.watch(["k"]) as watch:
            limit = threading.Timer(30, watch.close)
            limit.start()
            self.addCleanup(limit.cancel)
            self.assertIn(seen(7), watch)

    def expect_return(self, first, keys):
        """Expects a watch to be back at its first proxy before it has tried all of six silent ones."""
        silent = [self.proxy(silence) for _ in range(6)]
        with self.client(self.proxy(first, stream(state(2))), *silent).watch(keys) as watch:
            self.assertIn(seen(2), watch)
        self.assertEqual(silent[-1].requests, [])

    def test_it_returns_to_the_proxy_that_served_it_before_it_has_tried_all_silent_ones(self):
        def breaks(request):
            request.close_connection = True
            for _ in range(30):
                time.sleep(0.1)
                request.wfile.write(b":\n\n")

        self.expect_return(stream(state(1), then=breaks), ["k"])

    def test_a_stranded_key_does_not_keep_it_at_silent_proxies(self):
        self.expect_return(stream(state(1), ("stale", {"key": "j"}), then=heartbeats), ["k", "j"])

    def test_it_returns_to_a_proxy_that_stalled_before_it_has_tried_all_silent_ones(self):
        self.expect_return(stream(state(1), then=silence), ["k"])

    def test_a_stall_that_outlasts_its_return_costs_one_round_of_silent_proxies(self):
        stalled = self.proxy(stream(state(1), then=silence), silence, stream(state(2)))
        silent = [self.proxy(silence) for _ in range(3)]
        with self.client(stalled, *silent).watch(["k"]) as watch:
            self.assertIn(seen(2), watch)
        self.assertLessEqual(max(len(proxy.requests) for proxy in silent), 1)
