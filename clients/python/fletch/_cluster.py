import contextlib
import http.client
import math
import os
import ssl
import time
import uuid

from . import _clock

RECKON_FOR = 600.0  # how long a told time is counted from. An attempt without a date waits for fresh proof
EPOCH_FRESH_FOR = 600.0  # only decides when to ask again. A wrong clock can cost a read or a 410, but runs nothing twice
FLOOR_SLACK_MS = 250  # an answer that is only so far behind the floor replaces it, so that the floor stays fresh


def new_id() -> str:
    """Makes an operation ID without an epoch, which objects that have been recovered after a loss answer with 410. Prefer Client.new_id."""
    id = bytearray(_clock.cluster.now_ms().to_bytes(6, "big") + os.urandom(10))
    id[6] = id[6] & 0x0F | 0x70
    id[8] = id[8] & 0x3F | 0x80
    return str(uuid.UUID(bytes=bytes(id)))


class Moment:
    """A moment on both clocks, since the monotonic one may stop while the machine sleeps, and the other may be set back."""

    def __init__(self) -> None:
        self._wall = time.time()
        self._monotonic = time.monotonic()

    @property
    def elapsed(self) -> float:
        return max(time.time() - self._wall, time.monotonic() - self._monotonic)


def _reckon(told: tuple[int, Moment] | None) -> int:
    """The time now in milliseconds, or 0 if there is none to count from."""
    return told[0] + math.ceil(elapsed * 1000) if told and (elapsed := told[1].elapsed) < RECKON_FOR else 0


class Cluster:
    """What a client has heard from its cluster, through any proxy. It has no lock, and so outlasts a fork."""

    def __init__(self) -> None:
        self._epoch = "0"  # the last that was heard, and not the highest, since a cluster may be replaced by one with a lower
        self._epoch_heard: Moment | None = None
        # The time in the last operation's success, and when that was sent. Counting from then errs late, which only costs time.
        self._told: tuple[int, Moment] | None = None
        # That answer may have come through a thawed proxy. So no date is before this: the latest time that was told, and when it was heard.
        self._floor: tuple[int, Moment] | None = None

    @property
    def knows_epoch(self) -> bool:
        """Whether an ID can be made without asking a proxy first."""
        return self._epoch_heard is not None and self._epoch_heard.elapsed < EPOCH_FRESH_FOR and not _clock.cluster.in_doubt

    def new_id(self) -> str:
        """No ID is ever replaced. A 410 for an old epoch looks the same whether the ID is new, or a copy of it ran before the recovery.

        Balancers send copies unseen, and no clock shows that its machine was frozen.
        """
        return new_id() if self._epoch == "0" else f"{new_id()}.{self._epoch}"

    def send(
        self, connection: http.client.HTTPConnection, method: str, path: str, body: bytes | None, headers: dict[str, str], operation: bool = False,
    ) -> http.client.HTTPResponse:
        """Sends one attempt. It has its date in Fletch-Sent, by which a proxy that was frozen can tell that its clock is behind.

        Only an operation's success tells the time for that, since such a proxy puts an old time on other answers.
        """
        if date := _reckon(self._told):
            headers = {**headers, "Fletch-Sent": str(max(date, _reckon(self._floor)))}
        sent, sent_ms = Moment(), _clock.device_ms()
        with contextlib.suppress(ConnectionError, ssl.SSLError):  # a proxy may answer and hang up before it has the whole body
            connection.request(method, path, body, headers)
        response = connection.getresponse()
        _clock.cluster.learn(response, sent_ms)
        self._epoch = response.getheader("Fletch-Epoch") or self._epoch
        if response.getheader("Fletch-Epoch") or response.status == 200:  # a balancer may strip the header
            self._epoch_heard = Moment()
        if operation and response.status == 200 and (time_ms := response.getheader("Fletch-Time", "")).isdecimal():
            self._told = int(time_ms), sent
            if int(time_ms) + FLOOR_SLACK_MS >= _reckon(self._floor):
                self._floor = int(time_ms), Moment()
        return response
