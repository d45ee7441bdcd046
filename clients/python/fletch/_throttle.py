import random
import threading
from collections.abc import Iterable
from dataclasses import dataclass

from ._errors import Failure, Refused

TURN_SPREAD = 1.0  # Retry-After is in whole seconds, so clients spread their returns over the second that follows
TOLERATED = 10  # how many refusals make a key suspect, and how many more than answers a kind of request may have
STEPS = 20  # Each further refusal holds back one more request in so many. The last one is always sent, as a probe.
MAX_TALLIES = 4096  # Bounds the throttle's memory. What still matters is soon learnt again.


@dataclass
class Tally:
    """Counts refusals, and lapses once the turn that the last one gave has passed."""

    refusals: int = 0
    retry_after: float = 0
    at: float = 0


class Tallies:
    def __init__(self) -> None:
        self._tallies: dict[str, Tally] = {}

    def get(self, name: str, now: float) -> Tally:
        tally = self._tallies.get(name)
        return tally if tally and now - tally.at < tally.retry_after + TURN_SPREAD else Tally()

    def refuse(self, name: str, retry_after: float, now: float) -> None:
        if len(self._tallies) >= MAX_TALLIES:
            self._tallies.clear()
        self._tallies[name] = Tally(min(self.get(name, now).refusals + 1, TOLERATED + STEPS - 1), retry_after, now)


def names_of(action: str, keys: Iterable[str]) -> list[str]:
    """Lists a request's keys and their folders, each with what the request does."""
    names = set()
    for key in keys:
        path, _, region = key.partition("@")
        names |= {f"{action} {key}", f"{action} {path[:path.rfind('/') + 1]}*@{region}"}
    return sorted(names)


class Throttle:
    """Holds back requests that would probably be refused for overload.

    Refusals raise the share that is held back and answers lower it, so it grows only while most of what is sent is refused.

    A refusal does not say which key was overloaded. So a request's kind is what it does, with all
    those of its keys and their folders that are suspect. A key that is only ever refused beside
    a hot one then makes another kind without it, and is not held back.
    """

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._names = Tallies()
        self._kinds = Tallies()

    def holds_back(self, names: list[str], now: float) -> Failure | None:
        """Returns the refusal that a proxy would probably give, or None if the request is to be sent."""
        with self._lock:
            kind = self._kinds.get(self._kind(names, now), now)
            if random.randrange(STEPS) >= kind.refusals - TOLERATED:
                return None
        detail = "not sent, since such requests are being refused for overload"
        return Failure(Refused, detail, 429, "overloaded", retry_after=kind.retry_after)

    def learn(self, names: list[str], end: bytes | Failure, now: float) -> None:
        """Takes the end of an attempt."""
        with self._lock:
            kind = self._kind(names, now)
            if isinstance(end, bytes) or end.kind.outcome == "rejected" or end.code == "absent":
                known = self._kinds.get(kind, now)
                known.refusals = max(known.refusals - 1, 0)
            elif end.code == "overloaded":
                for name in names:
                    self._names.refuse(name, end.retry_after, now)
                if kind:
                    self._kinds.refuse(kind, end.retry_after, now)

    def _kind(self, names: list[str], now: float) -> str:
        """Is "" if none of the names is suspect."""
        return "\n".join(name for name in names if self._names.get(name, now).refusals >= TOLERATED)
