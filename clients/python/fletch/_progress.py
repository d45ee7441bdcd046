"""An attempt without an answer may be at a silent proxy, in a busy cluster, or on a slow link.

A copy cures the first, and makes the others worse. So the client asks the proxy, with a probe. docs/clients.md has the rules.
"""

import http.client
import json
import math
import time
from urllib.parse import urlencode

from ._proxies import CONNECT_TIMEOUT, NETWORK_ERRORS, Line, Proxy

LARGE_BODY = 8 << 10  # the size above which a proxy tells how much of a body it has
TLS_RECORD = 16 << 10  # how much may have crossed the link and not be counted yet


def probe(proxy: Proxy, line: Line, id: str | None = None) -> int | None:
    """Returns how much a proxy has of the body with some ID: -1 if it does not say, and None if it does not answer."""
    try:
        connection = proxy.connect(CONNECT_TIMEOUT)
    except NETWORK_ERRORS:
        return None
    asked, body = time.monotonic(), None
    try:
        if line.hold(connection.sock):
            connection.request("GET", f"{proxy.prefix}/v1/progress" + (f"?{urlencode({'id': id})}" if id else ""))
            body = connection.getresponse().read()
            proxy.hear(asked, served=False)
    except NETWORK_ERRORS:
        pass
    if line.release() and body is not None:
        proxy.keep(connection)
    else:
        connection.close()
    try:
        return None if body is None else int(json.loads(body)["received"])
    except (ValueError, TypeError, KeyError):
        return -1


class Transfer:
    """Knows when an operation's bytes were last seen to cross the link fast enough. Any thread may use it."""

    def __init__(self, hedge_after: float):
        self._hedge_after = hedge_after
        self.holds_until = -math.inf  # before this, no copy should share the link

    def _note(self, done: int, total: int, began: float, allowed: float) -> None:
        """Takes an attempt's new count of bytes. A pace at which they would not all cross in time is no progress."""
        now = time.monotonic()
        if (done + TLS_RECORD) * allowed >= total * (now - began):
            self.holds_until = now + 2 * self._hedge_after

    def download(self, response: http.client.HTTPResponse, allowed: float) -> bytes:
        """Reads an answer, and notes its bytes as they come."""
        began, total, body = time.monotonic(), response.length or 0, bytearray()
        while chunk := response.read1():
            body += chunk
            if max(len(body), total) > LARGE_BODY:
                self._note(len(body), total, began, allowed)
        return bytes(body) + response.read()  # which raises an error if the answer was cut short

    def await_link(self, proxy: Proxy, line: Line) -> bool:
        """Waits until the link is free, and reports whether the proxy answers.

        It sends a probe, since a full link delays the news of another attempt's progress as much as it delays that.
        """
        while True:
            asked = time.monotonic()
            if probe(proxy, line) is None:
                return False
            if self.holds_until < asked:
                return True
            if not line.sleep(self._hedge_after):
                return False

    def follow_upload(self, proxy: Proxy, line: Line, id: str | None, size: int, allowed: float, alone: bool) -> None:
        """Asks after a body until the line is cut. One that is alone is given time for its first record."""
        began, known = time.monotonic(), -1 if alone else 0
        while line.sleep(min(self._hedge_after / 2, allowed)):
            received = probe(proxy, line, id)
            if received is not None and received > known:
                known = received
                self._note(received, size, began, allowed)
