import json
import os
import signal
import threading
from urllib.parse import parse_qs, urlsplit

from fletch import _process, new_id

from .scripted import Case, answer, stored, stream


def echo(request):
    """Answers with the port that it was asked from."""
    key = parse_qs(urlsplit(request.path).query)["key"][0]
    answer(200, {"key": key, "version": 1, "value": request.client_address[1]})(request)


def unannounced_fork():
    """The client does not hear of this, as when a server in C forks. A bare fork would hang the interpreter whenever a thread awaited its lock."""
    forks = _process._forks
    pid = os.fork()
    _process._forks = forks
    return pid


def in_child(work, fork=os.fork):
    """Returns what the work returns in a child process, or the name of its error."""
    reading, writing = os.pipe()
    if (pid := fork()) == 0:
        signal.alarm(8)  # less than a token source is waited for
        try:
            os.write(writing, json.dumps(work()).encode())
        except Exception as error:
            os.write(writing, json.dumps(type(error).__name__).encode())
        finally:
            os._exit(0)
    os.close(writing)
    with open(reading) as pipe:
        result = json.loads(pipe.read() or '"it hung"')
    os.waitpid(pid, 0)
    return result


class Fork(Case):
    def test_a_child_has_its_own_connections_and_leaves_its_parents_open(self):
        client = self.client(self.proxy(echo))
        port = client.get("k").value

        def use_and_close():
            with client:
                return client.get("k").value

        for fork in os.fork, unannounced_fork:
            got = in_child(use_and_close, fork)
            self.assertIsInstance(got, int)
            self.assertNotEqual(got, port)
            self.assertEqual(client.get("k").value, port)

    def test_a_child_waits_for_no_lock_or_thread_of_its_parent(self):
        parent, asked, go_on = os.getpid(), threading.Event(), threading.Event()

        def source():
            if os.getpid() == parent:
                asked.set()
                go_on.wait()
            return "token"

        client = self.client(self.proxy(stored), token=source)
        asking = threading.Thread(target=client.get, args=("k",))
        asking.start()
        self.addCleanup(asking.join)
        self.addCleanup(go_on.set)
        asked.wait()
        local = client._local.get()
        with local.throttle._lock, local.proxies[0]._lock:
            self.assertEqual(in_child(lambda: client.get("k").version), 7)

    def test_children_make_different_ids(self):
        self.assertNotEqual(in_child(new_id)[19:], in_child(new_id)[19:])

    def test_a_child_neither_reads_nor_ends_its_parents_watch(self):
        go_on = threading.Event()
        self.addCleanup(go_on.set)

        def second_state(request):
            go_on.wait()
            request.wfile.write(b'event: object\ndata: {"key":"k","version":2,"value":2}\n\n')
            request.close_connection = True

        proxy = self.proxy(stream(("object", {"key": "k", "version": 1, "value": 1}), then=second_state))
        with self.client(proxy).watch(["k"]) as watch:
            self.assertEqual(next(watch).version, 1)
            self.assertEqual(in_child(lambda: next(watch).version), "RuntimeError")
            self.assertIsNone(in_child(lambda: watch.__exit__()))
            go_on.set()
            self.assertEqual(next(event for event in watch if event.type == "object").version, 2)
        self.assertEqual(len(proxy.requests), 1)
