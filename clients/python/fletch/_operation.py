import math
import queue
import random
import secrets
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass, field, replace

from ._errors import Failure, FletchError, Refused, Unknown
from ._progress import LARGE_BODY, Transfer, probe
from ._proxies import MAX_UNDER_WAY, NETWORK_ERRORS, Line, Losses, Proxy, choose, favour
from ._throttle import TURN_SPREAD, Throttle, names_of
from ._tokens import Tokens

LOYALTY = 3  # times hedge_after, this is longer than a busy cluster keeps an attempt that it has let in
# An operation returns to a proxy that failed it after a pause, which doubles.
FIRST_PAUSE, LONGEST_PAUSE = 0.05, 2.0
MAX_ATTEMPT = 10.0  # the longest that one proxy is asked to try
GRACE = 2.0  # the time allowed for that proxy's answer to travel


def backoff(pause: float, retry_after: float, left: float = math.inf) -> float:
    """How long to wait after a failure. Where Retry-After fits in the time that is left, the jitter leaves half of the rest for the attempt."""
    if retry_after <= 0:
        return random.uniform(pause / 2, pause)
    spread = min(TURN_SPREAD, (left - retry_after) / 2) if left > retry_after else TURN_SPREAD
    return retry_after + random.uniform(0, spread)


@dataclass(frozen=True)
class Request:
    """What every attempt sends, byte for byte the same."""

    method: str
    path: str
    body: bytes | None = None
    headers: dict[str, str] = field(default_factory=dict)
    serial: bool = False  # puts off a second attempt while one is under way, since an answer may take seconds
    keys: list[str] = field(default_factory=list)
    about: tuple[str, str] | None = None  # a field of the answer, and the key or name that it must have
    scouts: bool = False  # a write follows, which has no time to search again for a proxy that answers
    read_only: bool = False  # though it is no GET
    tells_clock: bool = False  # each attempt has this machine's time

    @property
    def reads(self) -> bool:
        """Whether it only reads, so that its outcome is never unknown."""
        return self.method == "GET" or self.read_only

    @property
    def action(self) -> str:
        """What it does to its keys, and at which priority."""
        return f"{self.path if self.method == 'POST' else self.method} {self.headers.get('Fletch-Priority', '')}"


def attempt_time(deadline: float) -> float:
    """How long a proxy is asked to try. It gives up a little before the caller, so that its reason arrives."""
    return max(min((deadline - time.monotonic()) * 0.9, MAX_ATTEMPT), 0.001)


def attempt(proxy: Proxy, request: Request, token: str, deadline: float, line: Line, transfer: Transfer) -> bytes | Failure:
    """Sends a request once. Unlike most HTTP libraries, http.client never resends one by itself."""
    began, wait = time.monotonic(), attempt_time(deadline)
    try:
        connection = proxy.connect(wait + GRACE)
    except NETWORK_ERRORS as cause:
        return Failure.of(Refused, cause)
    if not line.hold(connection.sock):
        connection.close()
        return Failure(Refused, "the operation has ended")
    headers = {"Authorization": f"Bearer {token}", "Fletch-Timeout": f"{int(wait * 1000)}ms", "Fletch-Target": request.path, **request.headers}
    if not request.reads:
        headers["Fletch-Attempt"] = f"{proxy.address} {secrets.token_hex(8)} {proxy.run}".rstrip()
    if request.tells_clock:
        headers["Fletch-Clock"] = str(time.time_ns() // 1_000_000)
    try:
        connection.sock.settimeout(wait + GRACE)
        response = proxy.cluster.send(connection, request.method, proxy.prefix + request.path, request.body, headers, bool(request.keys))
        proxy.hear(began, served=True)
        body = transfer.download(response, deadline - time.monotonic())
    except NETWORK_ERRORS as cause:
        line.release()
        proxy.discard(connection, began)
        return Failure.of(Unknown, cause)
    if line.release():
        proxy.keep(connection)
    else:
        connection.close()
    if response.status == 200:
        return body
    failure = Failure.parse(response.status, body, response.getheader("Retry-After"))
    if failure.kind is Refused and not request.reads and not _refuses_every_copy(proxy, request, failure, time.monotonic() - began):
        return replace(failure, kind=Unknown, detail=failure.detail + "; a server on the way may have sent another copy, which may have taken effect")
    return failure


def _at_run(proxy: Proxy, send: Callable[[], bytes | Failure]) -> bytes | Failure:
    """Sends a request, and once more if the proxy asks for its run to be named."""
    first = send()
    if not isinstance(first, Failure) or not first.run:
        return first
    proxy.run = first.run
    end = send()
    return replace(end, kind=Unknown) if first.kind is Unknown and isinstance(end, Failure) and end.kind is Refused else end


def _refuses_every_copy(proxy: Proxy, request: Request, failure: Failure, age: float) -> bool:
    """Whether a write's refusal is true even if a balancer has sent it more than once.

    A proxy says which address the client must have dialled for that, and how far back it remembers copies; a fifth of that allows for the clocks' rates.
    A refusal that says neither is believed only about the request's form.
    """
    if failure.sure_for:
        return failure.sure_for == "*" or failure.sure_for.lower() == proxy.address and age < failure.sure_within * 0.8
    return failure.status in (405, 413, 422) or failure.status == 400 and not request.serial  # a command also gets 400 for the state of the cluster


def _start(target: Callable[..., object], *args: object) -> None:
    threading.Thread(target=target, args=args, name="fletch", daemon=True).start()


PROBE_THE_ASKED, PROBE_THE_REST, PASS_THE_SILENT = 2, 3, 4


@dataclass(frozen=True)
class RollCall:
    """Finds a way past silent proxies for a serial request, whose answer may rightly take seconds. It sends only probes.

    Its steps are a hedge_after apart, and it begins again whenever a proxy that has the request shows a sign of life.
    """

    began: float = 0.0
    stepped_at: float = 0.0
    steps: int = 0


class Operation:
    """One request on its way to a final answer.

    All its fields belong to the caller's thread. Each attempt has a thread of its own, and reports
    through a queue. Once run() has returned, no attempt begins to send.
    """

    def __init__(self, proxies: list[Proxy], tokens: Tokens, throttle: Throttle, request: Request, timeout: float, hedge_after: float):
        self._proxies = proxies
        self._tokens = tokens
        self._throttle = throttle
        self._names = names_of(request.action, request.keys)
        self._request = request
        self._hedge_after = hedge_after
        self._deadline = time.monotonic() + min(timeout, threading.TIMEOUT_MAX / 2)  # a thread cannot wait for any time
        self._patience = timeout * 2 / 5  # how long an attempt at a proxy that serves nobody keeps its place
        self._results: queue.SimpleQueue[tuple[Proxy, bytes | Failure]] = queue.SimpleQueue()

        self._under_way: dict[Proxy, Line] = {}
        self._silent: set[Proxy] = set()  # those of them that were last judged so
        self._roll = RollCall()
        self._transfer = Transfer(hedge_after)
        self._asked: dict[Proxy, float] = {}
        self._losses: Losses = dict.fromkeys(proxies, 0.0)
        self._pause = dict.fromkeys(proxies, 0.0)
        self._not_before = dict.fromkeys(proxies, 0.0)
        self._next = 0.0  # no attempt starts earlier
        self._turn = 0.0  # nor before this, which a 429 asked for
        self._preferred: Proxy | None = None
        self._started = False  # Set by the first attempt. The throttle holds back no later one, which has its turn or settles a doubt.
        self._last = Failure(Refused, "no proxy answered in time")
        self._uncertain = False  # set for good once an attempt has ended unknown
        self._hopeless = False  # set once more attempts would get the same answer

    def run(self) -> bytes:
        try:
            body = self._await_answer()
        finally:
            for line in self._under_way.values():
                line.cut()
        if body is None:
            raise self._final_error()
        return body

    def _await_answer(self) -> bytes | None:
        # A refusal waits for the attempts that are still under way, since one of them may succeed.
        while not self._hopeless or self._under_way and not self._request.reads:
            now = time.monotonic()
            if now >= self._deadline or self._turn >= self._deadline and not self._under_way:
                for silent in self._under_way:  # it was told to answer before the deadline
                    silent.avoid()
                break
            self._listen(now)
            try:
                proxy, end = self._results.get(timeout=min(self._advance(now) - now, self._deadline - now, max(self._hedge_after / 10, 0.001)))
            except queue.Empty:
                continue
            self._under_way.pop(proxy).cut()  # which ends its probes
            self._silent.discard(proxy)
            self._throttle.learn(self._names, end, time.monotonic())
            if isinstance(end, bytes):
                if self._request.scouts:
                    favour(self._proxies, proxy)
                return end
            if end.kind.outcome == "rejected":
                raise end.error(self._id())
            self._failed(proxy, end)
        return None

    def _listen(self, now: float) -> None:
        """Probes the proxies that keep the operation waiting. If all prove silent, the next attempt is due at once."""
        pointless = len(self._under_way) in (0, len(self._proxies)) or self._hopeless
        if self._request.serial:
            if pointless or any(proxy.heard_at > self._asked[proxy] for proxy in self._under_way):
                self._roll = RollCall(now, now)
            elif now - self._roll.stepped_at >= self._hedge_after:
                self._call_roll(now)
            return
        if pointless:
            return
        self._silent.clear()
        for proxy, line in self._under_way.items():
            verdict = proxy.judge(self._asked[proxy], self._hedge_after, now)
            if verdict == "probe":
                _start(probe, proxy, line.branch())
            elif verdict == "silent":
                self._silent.add(proxy)
        if len(self._silent) == len(self._under_way):
            self._next = now

    def _call_roll(self, now: float) -> None:
        roll = self._roll = RollCall(self._roll.began, now, self._roll.steps + 1)
        line = next(reversed(self._under_way.values()))
        for proxy in self._proxies:
            if roll.steps == (PROBE_THE_ASKED if proxy in self._under_way else PROBE_THE_REST):
                _start(probe, proxy, line.branch())
        if roll.steps < PASS_THE_SILENT:
            return
        self._roll = RollCall(now, now)
        silent = [proxy for proxy in self._proxies if proxy.heard_at <= roll.began]
        if len(silent) < len(self._proxies):
            for proxy in silent:
                proxy.avoid()
                self._losses[proxy] += now - roll.began
            self._silent = self._under_way.keys() & silent
            self._next = now

    def _advance(self, now: float) -> float:
        """Starts an attempt if one is due, and returns when to look again."""
        if self._hopeless:
            return self._deadline
        due = max(self._next, self._turn, self._loyal_until(), self._transfer.holds_until)
        if due > now:
            return due
        refusal = None if self._started else self._throttle.holds_back(self._names, now)
        if refusal:
            self._last = refusal
            self._turn = now + backoff(FIRST_PAUSE, refusal.retry_after, self._deadline - now)
            return now
        for silent in self._under_way:
            silent.avoid()
        proxy = choose([p for p in self._proxies if p not in self._under_way and self._not_before[p] <= now], self._losses, self._preferred)
        if proxy is None or self._places_taken(now) >= MAX_UNDER_WAY:
            return now + FIRST_PAUSE / 2
        self._started = True
        self._under_way[proxy] = Line()
        self._asked[proxy] = now
        self._next = now + max(self._hedge_after, (self._deadline - now) / 3 if self._request.serial else 0)
        request = self._request
        if all(self._pause.values()):  # every proxy has failed it
            request = replace(request, headers={**request.headers, "Fletch-Last-Resort": "1"})
        _start(self._attempt, proxy, request, self._under_way[proxy], self._transfer, len(self._under_way) == 1)
        return self._next

    def _loyal_until(self) -> float:
        """No copy should leave before this, because a proxy that has an attempt shows life.

        The cluster is then busy, and a copy would add to that. It ends all the same, since one connection can die alone.
        """
        alive = [self._asked[p] for p in self._under_way.keys() - self._silent if p.heard_at > self._asked[p]]
        return max(alive) + min(LOYALTY * self._hedge_after, self._patience) if alive and not self._request.serial else 0.0

    def _places_taken(self, now: float) -> int:
        """Leaves out an attempt whose proxy is silent, or has served nobody for all of the operation's patience. Three of those would use up a short timeout.

        Such an attempt stays open. A proxy that is only busy serves others, and earns no more copies.
        And while one that answers keeps the operation waiting, the silence of others is most likely the same wait.
        """
        taken = {p for p in self._under_way if now - self._asked[p] < self._patience or p.served_at > self._asked[p]}
        return len(taken if any(p.heard_at > self._asked[p] for p in taken) else taken - self._silent)

    def _attempt(self, proxy: Proxy, request: Request, line: Line, transfer: Transfer, alone: bool) -> None:
        size = len(request.body or b"")
        if size > LARGE_BODY and len(self._proxies) > 1:
            if not alone and not transfer.await_link(proxy, line.branch()):
                self._results.put((proxy, Failure(Refused, f"{proxy.address} did not answer")))
                return
            _start(transfer.follow_upload, proxy, line.branch(), self._id(), size, attempt_time(self._deadline), alone)
        end = self._tokens.use(lambda token: _at_run(proxy, lambda: attempt(proxy, request, token, self._deadline, line, transfer)))
        self._results.put((proxy, end))

    def _failed(self, proxy: Proxy, failure: Failure) -> None:
        now = time.monotonic()
        self._uncertain |= failure.kind is Unknown
        if not self._under_way:
            self._transfer = Transfer(self._hedge_after)
        if not self._hopeless:
            self._last = failure
        self._losses[proxy] += now - self._asked[proxy]
        self._pause[proxy] = min(max(2 * self._pause[proxy], FIRST_PAUSE), LONGEST_PAUSE)
        self._not_before[proxy] = now + backoff(self._pause[proxy], failure.retry_after, self._deadline - now)
        self._next = now
        if failure.permanent:
            self._hopeless = True
        elif failure.status == 429:
            # This proxy has given the operation a turn. Coming sooner or going elsewhere would add to the load.
            if self._not_before[proxy] > self._turn:
                self._turn, self._preferred = self._not_before[proxy], proxy
        else:
            proxy.avoid()

    def _final_error(self) -> FletchError:
        """Must follow the cutting of all lines, after which it is known which have been used."""
        failure = replace(self._last, retry_after=max(self._last.retry_after, self._turn - time.monotonic()))
        uncertain = self._uncertain or any(line.used for line in self._under_way.values())
        if self._request.reads:
            failure = replace(failure, kind=Refused)
        elif uncertain and failure.kind is Refused:
            failure = replace(failure, kind=Unknown, detail=failure.detail + "; an attempt may have taken effect")
        return failure.error(self._id())

    def _id(self) -> str | None:
        return self._request.headers.get("Idempotency-Key")
