import http.client
import time


def device_ms() -> int:
    return time.time_ns() // 1_000_000


class Clock:
    """This device's clock, corrected by what proxies have said.

    An operation ID has a date, and the cluster refuses one that is over a minute ahead or some minutes
    behind. A shopper's device may well be that wrong, so proxies tell users the time with each answer.
    """

    def __init__(self) -> None:
        self._offset_ms = 0

    def now_ms(self) -> int:
        return device_ms() + self._offset_ms

    def learn(self, response: http.client.HTTPResponse, sent_ms: int) -> None:
        """The proxy read its clock at some moment since `sent_ms`, so the offset changes only as far as that demands."""
        told = response.getheader("Fletch-Time", "")
        if told.isdecimal():
            self._offset_ms = min(max(self._offset_ms, int(told) - device_ms()), int(told) - sent_ms)


cluster = Clock()
