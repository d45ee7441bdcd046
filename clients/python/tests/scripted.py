"""Proxies that do as a test says."""

import json
import socket
import threading
import time
import unittest
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from unittest import mock

from fletch import Client


def answer(status, body, **headers):
    def act(request):
        text = body if isinstance(body, bytes) else json.dumps(body).encode()
        request.send_response(status)
        for name, value in {**headers, "Content_Length": len(text)}.items():
            request.send_header(name.replace("_", "-"), value)
        request.end_headers()
        request.wfile.write(text)

    return act


def problem(status, outcome, code, retry_after=0, **more):
    return answer(status, {"outcome": outcome, "code": code, "detail": code, "sure_for": "*", **more}, Retry_After=retry_after)


stored = answer(200, {"key": "k", "version": 7, "value": 1})


def hang_up(request):
    request.close_connection = True


def silence(request):
    request.rfile.read()  # until the client hangs up
    request.close_connection = True


def stream(*events, then=hang_up):
    def act(request):
        request.send_response(200)
        request.end_headers()
        for event in events:
            request.wfile.write(event if isinstance(event, bytes) else f"event: {event[0]}\ndata: {json.dumps(event[1])}\n\n".encode())
        then(request)

    return act


class Scripted(ThreadingHTTPServer):
    """Answers each request with the next of its acts, and repeats the last."""

    def __init__(self, *acts):
        super().__init__(("127.0.0.1", 0), Handler)
        self.acts = acts
        self.requests = []  # the time and the headers of each
        self.url = f"http://127.0.0.1:{self.server_port}"


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def play(self):
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if self.path.startswith("/v1/progress"):  # which is no attempt
            answer(200, {"received": 0})(self)
            return
        acts, requests = self.server.acts, self.server.requests
        requests.append((time.monotonic(), self.headers))
        acts[min(len(requests), len(acts)) - 1](self)

    do_GET = do_PUT = do_POST = do_DELETE = play

    def log_message(self, *_):
        pass


class Case(unittest.TestCase):
    def proxy(self, *acts):
        proxy = Scripted(*acts)
        threading.Thread(target=proxy.serve_forever, args=(0.01,), daemon=True).start()
        self.addCleanup(proxy.server_close)
        self.addCleanup(proxy.shutdown)
        return proxy

    def dead_url(self):
        """Has a port that is taken, and that nobody listens on."""
        sock = self.enterContext(socket.socket())
        sock.bind(("127.0.0.1", 0))
        return f"http://127.0.0.1:{sock.getsockname()[1]}"

    def client(self, *proxies, token="secret", **options):
        """It has just heard the epoch, so that a test of a write's attempts sees no read before them."""
        self.enterContext(mock.patch("fletch._cluster.Cluster.knows_epoch", True))
        return self.enterContext(Client([getattr(proxy, "url", proxy) for proxy in proxies], token, **options))
