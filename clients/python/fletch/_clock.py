import http.client
import time

TOLERANCE_MS = 10_000  # clocks that differ by more are not both right
CORRECTION_LASTS_MS = 2_000  # how long such a difference is relied on


def device_ms() -> int:
    return time.time_ns() // 1_000_000


class Clock:
    """This device's clock, corrected by what proxies have said.

    An operation ID has a date, and the cluster refuses one that is over a minute ahead or some minutes
    behind. A shopper's device may well be that wrong, so proxies tell users the time with each answer.
    """

    def __init__(self) -> None:
        self._offset_ms = 0
        self._heard: tuple[int, float] | None = None  # when that was learned, by the wall clock and the monotonic one

    @property
    def in_doubt(self) -> bool:
        """Whether the offset may be out of date: this device's clock has been set since, or some clock is wrong, and may be repaired at any moment."""
        if self._heard is None:
            return False
        wall_ms, monotonic = self._heard
        elapsed_ms = (time.monotonic() - monotonic) * 1000
        stepped = abs(device_ms() - wall_ms - elapsed_ms) > TOLERANCE_MS
        return stepped or abs(self._offset_ms) > TOLERANCE_MS and elapsed_ms > CORRECTION_LASTS_MS

    def now_ms(self) -> int:
        return device_ms() + self._offset_ms

    def learn(self, response: http.client.HTTPResponse, sent_ms: int) -> None:
        """The proxy read its clock at some moment since `sent_ms`, so the offset changes only as far as that demands."""
        told = response.getheader("Fletch-Time", "")
        if told.isdecimal():
            self._offset_ms = min(max(self._offset_ms, int(told) - device_ms()), int(told) - sent_ms)
            self._heard = device_ms(), time.monotonic()


cluster = Clock()
