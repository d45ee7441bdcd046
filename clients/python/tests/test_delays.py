import contextlib
import itertools
import threading
import time

from fletch import FletchError

from .scripted import Case, problem, stored


def busy(request):
    """Streams as a proxy does for a busy key: a state every 50 ms, and a dated heartbeat every second. Each value is when it was sent."""
    request.send_response(200)
    request.end_headers()
    request.close_connection = True
    began = time.monotonic()
    with contextlib.suppress(OSError):
        for version in range(1, 600):
            request.wfile.write(f'event: object\ndata: {{"key":"k","version":{version + int(began * 1000)},"value":{time.monotonic()}}}\n\n'.encode())
            if version % 20 == 0:
                request.wfile.write(f": {int((time.monotonic() - began) * 1000)}\n\n".encode())
            time.sleep(0.05)


class Delays(Case):
    def test_a_watch_says_stale_when_its_events_come_seconds_late(self):
        with self.client(self.proxy(busy)).watch(["k"]) as events:
            for event in events:
                if event.type == "stale":
                    return
                late = time.monotonic() - event.value
                self.assertLess(late, 8, f"a state came {late:.1f} s late, and its key was never called stale")
                time.sleep(0.25)

    def test_one_unanswered_request_for_a_token_does_not_stop_a_client_for_ever(self):
        asked, never = itertools.count(1), threading.Event()
        self.addCleanup(never.set)

        def source():
            turn = next(asked)
            if turn == 2:
                never.wait()
            return "expired" if turn == 1 else "fresh"

        def act(request):
            (problem(401, "refused", "unauthorized") if request.headers["Authorization"] == "Bearer expired" else stored)(request)

        client = self.client(self.proxy(act), token=source, timeout=1)
        for _ in range(15):
            try:
                client.put("k", 1)
                return
            except FletchError as error:
                last = error
        self.fail(f"15 writes in a row have failed, and the source was not asked again: {last}")
