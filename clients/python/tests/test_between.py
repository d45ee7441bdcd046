"""What a server between the client and a proxy may do, and what the client tells the proxy."""

import itertools
import socket
import time
from unittest import mock

from fletch import Refused, Unknown
from fletch._clock import Clock

from .scripted import Case, Handler, answer, problem, stored


class Between(Case):
    def test_a_refusal_is_believed_only_if_it_is_true_of_every_copy(self):
        cases = [
            (403, "HOST", Refused), (403, "*", Refused), (403, "osaka-2:7100", Unknown), (400, "osaka-2:7100", Unknown),
            (400, "", Refused), (422, "", Refused), (401, "", Unknown), (403, "", Unknown),  # as the first release answers
        ]
        for status, sure_for, kind in cases:
            def refuse(request):
                problem(status, "refused", "no", sure_for=sure_for.replace("HOST", request.headers["Host"]))(request)

            with self.subTest(status=status, sure_for=sure_for):
                client = self.client(self.proxy(refuse))
                self.assertRaises(kind, client.put, "k", 1)
                self.assertRaises(Refused, client.get, "k")

    def test_a_refusal_is_believed_only_if_its_proxy_remembers_the_whole_attempt(self) -> None:
        attempts: list[tuple[bool, str]] = []
        for within, kind in [(0, Unknown), (3_600_000, Refused)]:
            def refuse(request: Handler) -> None:
                address, word = request.headers["Fletch-Attempt"].split(" ")
                attempts.append((address == request.headers["Host"], word))
                problem(403, "refused", "no", sure_for=address, sure_within_ms=within)(request)

            self.assertRaises(kind, self.client(self.proxy(refuse)).put, "k", 1)
        self.assertEqual([names_the_host for names_the_host, _ in set(attempts)], [True, True])

    def test_a_restarted_proxy_is_asked_again_at_once_by_its_runs_name(self) -> None:
        def named(request: Handler) -> None:
            has_run = request.headers["Fletch-Attempt"].endswith(" R2")
            (problem(403, "refused", "forbidden", sure_for="*") if has_run else stored)(request)

        for outcome, kind in [("refused", Refused), ("unknown", Unknown)]:
            client = self.client(self.proxy(problem(503, outcome, "unavailable", sure_for="*", run="R2"), named, named), self.proxy(stored))
            self.assertRaises(kind, client.put, "k", 1)
            self.assertRaises(Refused, client.put, "k", 1)

    def test_an_answer_is_read_though_the_proxy_hung_up_on_the_body(self) -> None:
        def refuse_early(request: Handler) -> None:
            if request.headers["Authorization"] == "Bearer 0":
                request.close_connection = True
                request.connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)  # or the reset drops the answer's end
                problem(401, "refused", "unauthorized")(request)
            else:
                request.play()

        client = self.client(self.proxy(stored), token=map(str, itertools.count()).__next__)
        with mock.patch.object(Handler, "do_PUT", refuse_early):
            self.assertEqual(client.put("k", "x" * (16 << 20)), 7)  # more than the kernel's buffers take

    def test_a_token_is_renewed_after_a_refusal_in_doubt_which_stays_in_doubt(self):
        in_doubt, tokens = problem(401, "unknown", "unauthorized"), map(str, itertools.count())
        self.assertEqual(self.client(self.proxy(in_doubt, stored), token=tokens.__next__).put("k", 1), 7)
        self.assertRaises(Unknown, self.client(self.proxy(in_doubt, problem(403, "refused", "forbidden")), token=tokens.__next__).put, "k", 1)

    def test_a_name_that_could_be_cleaned_is_not_sent(self):
        proxy = self.proxy(stored)
        client = self.client(proxy)
        for name in "", "..", "../tokens/admin", "a\\b", "a%2Fb", "a;b", "a ":
            self.assertRaises(Refused, client.call, name, write=["k"])
            self.assertRaises(Refused, client.remove_module, name)
        self.assertEqual(proxy.requests, [])

    def test_an_answer_about_something_else_is_an_error(self):
        for body in {"key": "other", "version": 7}, {"status": "maintenance"}, "ok":
            client = self.client(self.proxy(answer(200, body)))
            self.assertRaises(Unknown, client.put, "k", 1)
            self.assertRaises(Unknown, client.delete, "k")
            self.assertRaises(Refused, client.get, "k")
        client = self.client(self.proxy(answer(200, {"module": "other", "version": 7, "keys": ["other"], "next": ""})))
        self.assertRaises(Unknown, client.deploy, "m", "")
        self.assertRaises(Refused, list, client.keys("k"))

    def test_a_listing_asks_for_large_pages_until_a_proxy_refuses_one(self):
        too_many, paths = problem(400, "refused", "invalid"), []
        answers = iter([answer(200, {"keys": ["k1"], "next": "k1"}), too_many, answer(200, {"keys": ["k2"], "next": "k2"}), too_many])

        def note_path(request):
            paths.append(request.path)
            next(answers)(request)

        keys = self.client(self.proxy(*[note_path] * 4)).keys("k")
        self.assertEqual([next(keys), next(keys)], ["k1", "k2"])
        self.assertRaises(Refused, next, keys)
        self.assertEqual(["limit=10000" in path for path in paths], [True, True, False, False])

    @mock.patch("fletch._clock.cluster", Clock())  # which all clients of a process share
    def test_attempts_are_dated_from_the_last_operation_that_succeeded(self):
        told = int(time.time() * 1000) + 5000
        old = {"Fletch_Time": told - 5000}
        proxy = self.proxy(answer(200, {"key": "k", "version": 7}, Fletch_Time=told), answer(200, {}, **old), answer(503, {}, **old), stored)
        client = self.client(proxy)
        client.get("k")
        client.caller()
        client.put("k", 1)
        first, *later = [headers["Fletch-Sent"] for _, headers in proxy.requests]
        self.assertIsNone(first)
        self.assertTrue(told <= int(later[0]) <= int(later[1]) < int(later[2]), (told, later))

    @mock.patch("fletch._clock.cluster", Clock())
    def test_a_success_through_a_thawed_proxy_does_not_set_the_date_back(self):
        told = int(time.time() * 1000)
        proxy = self.proxy(*(answer(200, {"key": "k", "version": 7}, Fletch_Time=ms) for ms in (told, told - 5000)))
        client = self.client(proxy)
        for _ in range(4):
            client.get("k")
        self.assertGreaterEqual(int(proxy.requests[3][1]["Fletch-Sent"]), told)
