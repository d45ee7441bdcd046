import socket
import threading
import time
import uuid
from unittest import mock

from fletch import ProcedureError, Refused, Rejected, Unknown, new_id
from fletch._clock import Clock

from .scripted import Case, answer, hang_up, problem, silence, stored

forbidden = problem(403, "refused", "forbidden")
unavailable = problem(503, "refused", "unavailable")


class Retries(Case):
    @mock.patch("fletch._clock.cluster", Clock())  # or a real cluster of an earlier test has set it
    def test_an_id_is_a_dated_uuid_v7(self):
        before = time.time_ns() // 1_000_000
        id = uuid.UUID(new_id())
        self.assertEqual(id.version, 7)
        self.assertTrue(before <= id.int >> 80 <= time.time() * 1000)

    def test_a_timeout_may_be_endless(self):
        slow = self.proxy(lambda request: (time.sleep(0.05), stored(request)))
        self.assertEqual(self.client(slow, timeout=float("inf")).deploy("m", "source"), 7)

    @mock.patch.multiple("fletch._operation", MAX_ATTEMPT=0.5, GRACE=0.5)
    @mock.patch("fletch._proxies.AVOID_FOR", 0.2)
    def test_a_write_gets_past_six_silent_proxies(self):
        silent = [self.proxy(silence) for _ in range(6)]
        self.assertEqual(self.client(*silent, self.proxy(stored), hedge_after=0.05, timeout=15).put("k", 1), 7)
        self.assertLess(sum(len(proxy.requests) for proxy in silent), 18)  # six, and copies while the last one answers

    @mock.patch.multiple("fletch._operation", MAX_ATTEMPT=0.5, GRACE=0.5)
    @mock.patch("fletch._proxies.AVOID_FOR", 0.2)
    def test_a_write_returns_to_a_proxy_behind_six_silent_ones(self):
        silent = [self.proxy(silence) for _ in range(6)]
        self.assertEqual(self.client(*silent, self.proxy(unavailable, stored), hedge_after=0.05, timeout=15).put("k", 1), 7)
        self.assertLess(sum(len(proxy.requests) for proxy in silent), 18)  # or it came back only by chance

    @mock.patch.multiple("fletch._operation", MAX_ATTEMPT=0.5, GRACE=0.5)
    def test_idle_connections_that_were_forgotten_cost_one_attempt_in_all(self):
        forgotten = set()
        proxy = self.proxy(lambda request: silence(request) if request.client_address in forgotten else stored(request))
        client = self.client(proxy, timeout=10)
        kept = client._local.get().proxies[0]
        connections = [kept.connect(30) for _ in range(20)]
        forgotten.update(connection.sock.getsockname() for connection in connections)
        for connection in connections:
            kept.keep(connection)
        self.assertEqual(client.put("k", 1), 7)

    @mock.patch("fletch._proxies.IDLE_FOR", 0.05)
    def test_a_connection_that_was_long_idle_is_not_used(self):
        kept = self.client(self.proxy(stored))._local.get().proxies[0]
        old = kept.connect(30)
        kept.keep(old)
        time.sleep(0.1)
        new = kept.connect(30)
        self.addCleanup(new.close)
        self.assertIsNot(new, old)

    def test_ten_seconds_are_enough_to_get_past_a_silent_region(self):
        client = self.client(*(self.proxy(silence) for _ in range(3)), self.proxy(stored), timeout=10)
        self.assertEqual(client.put("k", 1), 7)

    def test_a_write_returns_to_a_proxy_that_failed_at_once_before_it_has_tried_all_silent_ones(self):
        client = self.client(self.proxy(unavailable, stored), *(self.proxy(silence) for _ in range(9)), timeout=20)
        self.assertEqual(client.put("k", 1), 7)

    def test_a_command_gets_past_twenty_silent_proxies(self):
        silent = [self.enterContext(socket.create_server(("127.0.0.1", 0))) for _ in range(20)]
        client = self.client(*(f"http://127.0.0.1:{sock.getsockname()[1]}" for sock in silent), self.proxy(stored), hedge_after=0.5)
        self.assertEqual(client.deploy("m", ""), 7)

    def test_every_attempt_has_the_same_id_and_failed_proxies_come_last(self):
        proxies = [self.proxy(hang_up), self.proxy(problem(504, "unknown", "timed_out")), self.proxy(unavailable), self.proxy(stored)]
        client = self.client(self.dead_url(), *proxies, hedge_after=60)
        self.assertEqual(client.put("k", 1), 7)
        self.assertEqual(len({proxy.requests[0][1]["Idempotency-Key"] for proxy in proxies}), 1)
        client.put("k", 2)
        self.assertEqual([len(proxy.requests) for proxy in proxies], [1, 1, 1, 2])

    def test_a_proxy_that_shows_life_earns_no_copy_for_three_times_as_long(self):
        first, second = self.proxy(stored, silence), self.proxy(stored)
        client = self.client(first, second, hedge_after=0.5)
        client.put("k", 1)
        with mock.patch("fletch._proxies.PROBE_ROUND_TRIPS", 1e9):  # however slow this machine, no probe is overdue
            began = time.monotonic()
            client.put("k", 2)
        self.assertGreaterEqual(second.requests[0][0] - began, 1.5)

    def test_silence_leads_to_the_next_proxy_and_for_a_deploy_only_later(self):
        first, second = self.proxy(silence), self.proxy(stored)
        self.assertEqual(self.client(first, second, hedge_after=0.05).put("k", 1), 7)
        began = time.monotonic()
        self.assertEqual(self.client(first, second, hedge_after=0.05).deploy("m", "", timeout=6), 7)
        self.assertGreater(time.monotonic() - began, 1.9)
        self.assertEqual(len(second.requests), 2)
        self.assertEqual(first.requests[-1][1]["Idempotency-Key"], second.requests[-1][1]["Idempotency-Key"])

    def test_a_client_with_short_deadlines_leaves_a_silent_proxy(self):
        client = self.client(self.proxy(silence), self.proxy(stored), hedge_after=60)
        with self.assertRaises(Refused):
            client.get("k", timeout=0.3)
        self.assertEqual(client.put("k", 1, timeout=10), 7)

    def test_what_never_left_is_refused(self):
        with self.assertRaises(Refused):
            self.client(self.dead_url()).put("k", 1, timeout=0.2)

    def test_a_refusal_after_a_doubt_is_unknown(self):
        for doubt in hang_up, problem(504, "unknown", "timed_out"), answer(503, b"<h1>Busy</h1>"), answer(400, [1]):
            proxy = self.proxy(doubt, forbidden)
            with self.assertRaises(Unknown) as caught:
                self.client(proxy).put("k", 1)
            self.assertEqual(caught.exception.id, proxy.requests[0][1]["Idempotency-Key"])

    def test_a_refusal_after_a_refusal_is_refused_and_so_is_any_read(self):
        with self.assertRaises(Refused):
            self.client(self.proxy(unavailable, forbidden)).put("k", 1)
        with self.assertRaises(Refused):
            self.client(self.proxy(hang_up, forbidden)).get("k")

    def test_a_refusal_waits_for_the_attempt_under_way(self):
        refused = threading.Event()
        slow = self.proxy(lambda request: (refused.wait(), time.sleep(0.2), stored(request)))
        other = self.proxy(lambda request: (forbidden(request), refused.set()))
        self.assertEqual(self.client(slow, other, hedge_after=0.05).put("k", 1), 7)

    def test_an_attempt_that_is_open_at_the_end_makes_it_unknown(self):
        with self.assertRaises(Unknown):
            self.client(self.proxy(silence), self.proxy(forbidden), hedge_after=0.05).put("k", 1, timeout=1)

    def test_nothing_leaves_after_a_refusal(self):
        proxy, given_up = self.proxy(stored), threading.Event()
        with self.assertRaises(Refused):
            self.client(proxy, token=lambda: given_up.wait() and "late").put("k", 1, timeout=0.1)
        given_up.set()
        for thread in threading.enumerate():
            if thread.name == "fletch":
                thread.join()
        self.assertEqual(proxy.requests, [])

    def test_a_connection_that_was_closed_while_idle_is_no_doubt(self):
        closed = threading.Event()

        def close_afterwards(request):
            stored(request)
            request.connection.shutdown(2)
            closed.set()

        client = self.client(self.proxy(close_afterwards, forbidden))
        client.put("k", 1)
        closed.wait()
        with self.assertRaises(Refused):
            client.put("k", 2)

    def test_an_overloaded_object_holds_back_every_proxy(self):
        first, second = self.proxy(problem(429, "refused", "overloaded", retry_after=1), stored), self.proxy(stored)
        self.client(first, second).put("k", 1)
        times = sorted(at for at, _ in first.requests + second.requests)
        self.assertGreaterEqual(times[1] - times[0], 1)

    def test_rejections_and_errors_are_final_and_apart(self):
        proxy = self.proxy(hang_up, problem(409, "rejected", "rejected", versions={"k": 3}), problem(409, "rejected", "rejected", error=True))
        with self.assertRaises(Rejected) as caught:
            self.client(proxy).call("m.f", write=["k"])
        self.assertEqual(caught.exception.versions, {"k": 3})
        with self.assertRaises(ProcedureError) as caught:
            self.client(proxy).call("m.f", write=["k"])
        self.assertNotIsInstance(caught.exception, Rejected)
        self.assertEqual(len(proxy.requests), 3)

    def test_a_token_that_was_read_from_a_file_is_trimmed(self):
        for token in "\ufeffgood\r\n", lambda: "good\n":
            proxy = self.proxy(stored)
            self.assertEqual(self.client(proxy, token=token).put("k", 1), 7)
            self.assertEqual([headers["Authorization"] for _, headers in proxy.requests], ["Bearer good"])

    def test_a_refused_token_is_renewed_once(self):
        unauthorized = problem(401, "refused", "unauthorized")
        proxy = self.proxy(unauthorized, stored, unauthorized)
        client = self.client(proxy, token=iter("abc").__next__)
        client.put("k", 1)
        with self.assertRaises(Refused):
            client.put("k", 1)
        self.assertEqual([headers["Authorization"][-1] for _, headers in proxy.requests], list("abbc"))

    def test_a_string_is_not_taken_for_a_list_of_keys(self):
        with self.assertRaises(TypeError):
            self.client(self.proxy(stored)).txn(delete="cart")
