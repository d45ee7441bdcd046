import http.client
import threading
import time
from dataclasses import dataclass, field

from ._errors import Failure, Refused
from ._lease import SILENCE
from ._proxies import NETWORK_ERRORS, Line, Proxy

LIFE = 3 * SILENCE  # the age from which a request for a stream is given up. A proxy that has a crowd to admit counts on about as long


@dataclass
class Stream:
    proxy: Proxy
    line: Line
    connection: http.client.HTTPConnection
    response: http.client.HTTPResponse
    asked_at: float
    head_at: float = field(default_factory=time.monotonic)

    def close(self) -> None:
        self.line.release()
        self.response.close()
        self.connection.close()


@dataclass
class _Opening:
    token: str
    began: float = field(default_factory=time.monotonic)
    line: Line = field(default_factory=Line)
    answer: Stream | Failure | None = None


class Openings:
    """A watch's requests for a stream that have had no answer, one for each proxy at most.

    A proxy that keeps a new connection waiting in line looks like a silent one. So a watch that turns to the next
    proxy leaves its request open, and takes the stream that begins first. All other requests end then, since
    their first states might be older than what that stream goes on to show.
    """

    def __init__(self, path: str, silence: float):
        self._path = path
        self._silence = silence
        self._changed = threading.Condition()
        self._pending: dict[Proxy, _Opening] = {}
        self._taken = Line()  # that of the last stream
        self._closed = False

    def wait(self, proxy: Proxy, token: str) -> Stream | Failure:
        """Gives a proxy its turn, and returns its answer or any proxy's stream. The caller must close that."""
        with self._changed:
            self._give_up([p for p, o in self._pending.items() if o.token != token or time.monotonic() - o.began >= LIFE])
            if proxy not in self._pending and not self._closed:
                self._pending[proxy] = _Opening(token)
                threading.Thread(target=self._ask, args=(proxy, self._pending[proxy]), name="fletch-watch", daemon=True).start()
            answer = self._changed.wait_for(lambda: self._answer(proxy), self._silence)
            if isinstance(answer, Stream):
                self._taken = self._pending.pop(answer.proxy).line
                self._give_up(list(self._pending))
            elif answer:
                self._pending.pop(proxy, None)
            self._give_up([p for p, o in self._pending.items() if isinstance(o.answer, Failure)])
            return answer or Failure(Refused, "the proxy is silent")

    def close(self) -> None:
        """Cuts off all requests, and the stream. Any thread may call it."""
        with self._changed:
            self._closed = True
            self._give_up(list(self._pending))
            self._taken.cut()
            self._changed.notify()

    def _answer(self, proxy: Proxy) -> Stream | Failure | None:
        if self._closed:
            return Failure(Refused, "the watch is closed")
        return next((o.answer for o in self._pending.values() if isinstance(o.answer, Stream)), self._pending[proxy].answer)

    def _give_up(self, proxies: list[Proxy]) -> None:
        for proxy in proxies:
            opening = self._pending.pop(proxy)
            opening.line.cut()
            if isinstance(opening.answer, Stream):
                opening.answer.close()

    def _ask(self, proxy: Proxy, opening: _Opening) -> None:
        answer = self._request(proxy, opening)
        with self._changed:
            if self._pending.get(proxy) is opening:
                opening.answer = answer
                self._changed.notify()
            elif isinstance(answer, Stream):
                answer.close()

    def _request(self, proxy: Proxy, opening: _Opening) -> Stream | Failure:
        try:
            connection = proxy.connect(LIFE + self._silence, patient=True)
        except NETWORK_ERRORS as cause:
            return Failure.of(Refused, cause)
        failure = Failure(Refused, "the request was given up")
        try:
            if opening.line.hold(sock := connection.sock):
                sock.settimeout(LIFE + self._silence)
                response = proxy.cluster.send(connection, "GET", proxy.prefix + self._path, None, {"Authorization": f"Bearer {opening.token}"})
                sock.settimeout(self._silence)
                if response.status == 200:
                    return Stream(proxy, opening.line, connection, response, opening.began)
                failure = Failure.parse(response.status, response.read(), response.getheader("Retry-After"))
        except NETWORK_ERRORS as cause:
            failure = Failure.of(Refused, cause)
            proxy.discard(connection, opening.began)
        opening.line.release()
        connection.close()
        return failure
