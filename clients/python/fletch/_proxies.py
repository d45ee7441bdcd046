import http.client
import math
import selectors
import socket
import ssl
import threading
import time
from typing import Literal
from urllib.parse import urlsplit

from ._cluster import Cluster

AVOID_FOR = 5.0  # how long a proxy that failed or fell silent comes last
CONNECT_TIMEOUT = 5.0
IDLE_FOR = 30.0  # how long an idle connection may be used again. A firewall may forget it, and each would then cost an attempt
MAX_IDLE = 256  # connections to one proxy
MAX_UNDER_WAY = 3  # the number of places for the open attempts of one operation
PROBE_ROUND_TRIPS = 4  # allows for a new connection, with TLS, and has one to spare

NETWORK_ERRORS = (OSError, http.client.HTTPException)


class Proxy:
    """One proxy, and the idle connections to it."""

    def __init__(self, url: str, tls: ssl.SSLContext | None, cluster: Cluster):
        self._url = urlsplit(url)
        if self._url.scheme not in ("http", "https") or not self._url.hostname:
            raise ValueError(f"{url!r} is not a URL like https://proxy.example.com:7101")
        self._tls = (tls or ssl.create_default_context()) if self._url.scheme == "https" else None
        self._port = self._url.port or (443 if self._tls else 80)
        self._lock = threading.Lock()
        self._idle: list[tuple[http.client.HTTPConnection, float]] = []  # each with the time when it was kept
        self.cluster = cluster
        self.address = self._url.netloc.rpartition("@")[2].lower().removesuffix(":443" if self._tls else ":80")  # as Host has it
        self.run = ""  # what it has last asked attempts to name
        self.prefix = self._url.path.rstrip("/")
        self.failed_at = -math.inf
        self.heard_at = -math.inf  # when an answer last began to arrive
        self.served_at = -math.inf  # the same, leaving out probes
        self._probed_at = -math.inf  # when it was last asked whether it is there
        self._quickest: float | None = None  # the shortest wait for an answer lately

    def hear(self, asked: float, *, served: bool) -> None:
        with self._lock:
            self.heard_at = time.monotonic()
            if served:
                self.served_at = self.heard_at
            took = self.heard_at - asked
            before = took if self._quickest is None else self._quickest
            self._quickest = min(took, before + (took - before) / 8)  # it falls at once, and rises slowly

    def judge(self, asked: float, hedge_after: float, now: float) -> Literal["wait", "probe", "silent"]:
        """Says whether a proxy that has owed an answer since some time should be probed now, or has failed that test.

        One probe does for all attempts that began before it. A proxy that has never been heard may be far, or have
        a crowd to admit. A probe would add to that crowd, so it is only given until its attempt's place is needed.
        """
        with self._lock:
            if self._quickest is None:
                return "wait" if now - asked < MAX_UNDER_WAY * hedge_after else "silent"
            probe_after, allowed = max(0.3 * hedge_after, 2 * self._quickest), max(0.2 * hedge_after, PROBE_ROUND_TRIPS * self._quickest)
            since = max(asked, self.heard_at)
            if self.heard_at > max(asked, self.served_at):  # it has passed the test, which is repeated
                probe_after = max(probe_after, hedge_after - allowed)
            if now - since < probe_after:
                return "wait"
            if self._probed_at > since:
                return "wait" if now - self._probed_at < allowed else "silent"
            self._probed_at = now
            return "probe"

    def avoid(self) -> None:
        self.failed_at = time.monotonic()

    def connect(self, timeout: float, *, patient: bool = False) -> http.client.HTTPConnection:
        """Returns an open connection. If it raises, nothing has been sent."""
        while idle := self._take_idle():
            connection, kept_at = idle
            if time.monotonic() - kept_at < IDLE_FOR and not _readable(connection.sock):  # a readable one has been closed
                return connection
            connection.close()
        host, timeout = self._url.hostname or "", timeout if patient else min(timeout, CONNECT_TIMEOUT)
        if self._tls:
            connection = http.client.HTTPSConnection(host, self._port, timeout=timeout, context=self._tls)
        else:
            connection = http.client.HTTPConnection(host, self._port, timeout=timeout)
        connection.connect()
        return connection

    def _take_idle(self) -> tuple[http.client.HTTPConnection, float] | None:
        with self._lock:
            return self._idle.pop() if self._idle else None

    def keep(self, connection: http.client.HTTPConnection) -> None:
        """Takes back a connection whose answer has been read."""
        with self._lock:
            if connection.sock is not None and len(self._idle) < MAX_IDLE:
                self._idle.append((connection, time.monotonic()))
                return
        connection.close()

    def discard(self, connection: http.client.HTTPConnection, since: float) -> None:
        """Closes a connection that failed. If the proxy has been silent since, a firewall may have forgotten the idle ones too."""
        connection.close()
        if self.heard_at < since:
            self.close()

    def close(self) -> None:
        while idle := self._take_idle():
            idle[0].close()

    def disown(self) -> None:
        """Closes a child's copies of its parent's idle connections, which stay open for the parent. The lock may be held for good."""
        for connection, _ in self._idle:
            connection.close()


def _readable(sock: socket.socket) -> bool:
    with selectors.DefaultSelector() as selector:
        selector.register(sock, selectors.EVENT_READ)
        return bool(selector.select(0))


Losses = dict[Proxy, float]  # the time that one operation or watch has lost at each proxy


def choose(proxies: list[Proxy], own: Losses, preferred: Proxy | None = None) -> Proxy | None:
    """Returns the preferred proxy, unless that is being avoided, or else the one with the least loss, so that no number of silent proxies hides the rest.

    Among equals it takes the first that is not being avoided, or else the one whose failure is the oldest.
    """
    long_ago = time.monotonic() - AVOID_FOR
    if preferred in proxies and preferred.failed_at <= long_ago:
        return preferred
    step = max(AVOID_FOR / 2, 0.001)  # so coarse that a prompt failure is no loss, and any silence is one
    return min(proxies, key=lambda proxy: (own[proxy] // step, max(proxy.failed_at, long_ago))) if proxies else None


class Line:
    """Lets one thread cut off the socket on which another waits."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._sock: socket.socket | None = None
        self._cut = threading.Event()
        self._branches: list[Line] = []
        self.used = False  # set once something may have been sent, and final after a cut

    def branch(self) -> "Line":
        """Makes a line for probes, which is cut with this one."""
        line = Line()
        with self._lock:
            self._branches.append(line)
            if self._cut.is_set():
                line.cut()
        return line

    def sleep(self, seconds: float) -> bool:
        """Reports False if the line is cut first."""
        return not self._cut.wait(seconds)

    def hold(self, sock: socket.socket) -> bool:
        """Begins the use of a socket, and reports whether it may be used."""
        with self._lock:
            if not self._cut.is_set():
                self._sock = sock
                self.used = True
            return not self._cut.is_set()

    def release(self) -> bool:
        """Ends that use, and reports whether the socket is still whole."""
        with self._lock:
            self._sock = None
            return not self._cut.is_set()

    def cut(self) -> None:
        """Ends the line for good."""
        with self._lock:
            self._cut.set()
            for branch in self._branches:
                branch.cut()
            if self._sock is None:
                return
            try:
                # The method of a TLS socket would drop its encryption under the other thread.
                socket.socket.shutdown(self._sock, socket.SHUT_RDWR)
            except OSError:
                pass  # it has been closed already


def favour(proxies: list[Proxy], proxy: Proxy) -> None:
    """Makes a proxy the first choice, by avoiding those that are listed before it."""
    for passed in proxies[: proxies.index(proxy)]:
        passed.avoid()
    proxy.failed_at = -math.inf
