import re
import time

SILENCE = 3.0  # how long a stream may be silent. A proxy sends a heartbeat every second
FIRST_LEASE = 2.0  # lasts from the head of a stream to its first heartbeat
LATE_BY = 0.3  # how long after its time a heartbeat counts as late


class Lease:
    """How long a stream's keys may be shown as live.

    The proxy names an age of the stream, and we count towards it on our own clock. So a proxy that
    stands still, even unawares, cannot keep an old state live.
    """

    def __init__(self, asked_at: float, head_at: float) -> None:
        """A stream that was slow to begin may have been held up after its first states were read. So it is late until it has outlasted their lease."""
        self._age = 0.0  # of the stream, as the last heartbeat gave it
        self._at = head_at  # when that would have come if nothing had held it up
        self.late = head_at - asked_at > SILENCE  # it did not
        self._ends = self._at + FIRST_LEASE
        self._proven_at = self._ends if self.late else head_at

    def renew(self, comment: bytes) -> bool:
        """Takes a comment, and reports whether it was a heartbeat.

        It allows for a proxy's clock that is slower than ours by a thousandth. A heartbeat need not name its end.
        """
        heartbeat = re.fullmatch(rb"(\d+)(?: (\d+))?", comment)
        if not heartbeat:
            return False
        now, age, end = time.monotonic(), int(heartbeat[1]) / 1000, heartbeat[2]
        self._at = min(self._at + (age - self._age) * 1.001, now)
        self._age = age
        self.late = now - self._at > LATE_BY or now < self._proven_at
        self._ends = self._at + (SILENCE if end is None else int(end) / 1000 - age)
        return True

    @property
    def left(self) -> float:
        return self._ends - time.monotonic()

    @property
    def ended(self) -> bool:
        return self.left < 0
