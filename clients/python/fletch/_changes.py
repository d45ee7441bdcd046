"""How a watch asks for changes, and makes whole states of them. openapi.yaml has their format."""

import itertools
import re
from collections.abc import Iterator
from urllib.parse import quote

PLAIN_KEYS = 64  # the most that are named one by one, which keeps a short URL easy to read. More are put in groups
_KEY_PARTS = re.compile(r"([\w.:/-]*/|)([\w.:-]*)(@[\w.:-]*|)", re.ASCII)
_STATE = re.compile(rb'\{"key":"([^"]*)","version":(\d+)(?:,"value":(.*))?\}', re.DOTALL)
_BASE, _ZERO, _FINAL_ZERO = 47, ord("!"), ord("P")


def watch_path(keys: list[str]) -> str:
    """Leaves unescaped what may be, since the line of a request is limited."""
    path = "/v1/watch?lease=true&changes=true"
    parts = [match for key in keys if (match := _KEY_PARTS.fullmatch(key))]
    if len(keys) <= PLAIN_KEYS or len(parts) < len(keys):
        return path + "".join(f"&key={quote(key, safe='/:@')}" for key in keys)
    groups = itertools.groupby(parts, lambda match: (match[1], match[3]))
    return path + "".join(f"&keys={folder}({','.join(match[2] for match in group)}){region}" for (folder, region), group in groups)


class States:
    """The last state that one stream has given of each key. The keys are in the order of the request."""

    def __init__(self, keys: list[str]):
        self._keys = [key.encode() for key in keys]
        self._last: dict[bytes, tuple[int, bytes]] = {}

    def expand(self, kind: bytes, data: bytes) -> Iterator[tuple[bytes, bytes]]:
        """Takes an event, and yields it. In place of changes it yields the whole events that they stand for."""
        if kind != b"changes":
            if kind == b"object" and (state := _STATE.fullmatch(data)):
                self._last[state[1]] = int(state[2]), state[3] or b""
            yield kind, data
            return
        changes, place = _Reader(data), -1
        while changes.left:
            place += 1 + changes.number()
            key = self._keys[place] if 0 <= place < len(self._keys) else b""
            version, value = self._last.get(key, (0, b""))
            if not value:
                raise ValueError("a change has no state to apply to")
            version += changes.number()
            value = _patch(_Reader(value), changes)
            self._last[key] = version, value
            yield b"object", b'{"key":"%s","version":%d,"value":%s}' % (key, version, value)


class _Reader:
    def __init__(self, data: bytes):
        self._data = data
        self._at = 0

    @property
    def left(self) -> int:
        return len(self._data) - self._at

    def take(self, length: int) -> bytes:
        taken = self._data[self._at : self._at + length]
        if len(taken) != length:
            raise ValueError("a change does not fit the last state")
        self._at += length
        return taken

    def number(self) -> int:
        n = 0
        while (digit := self.take(1)[0]) < _FINAL_ZERO:
            n = n * _BASE + digit - _ZERO
        return n * _BASE + digit - _FINAL_ZERO


def _patch(old: _Reader, changes: _Reader) -> bytes:
    parts = []
    for _ in range(changes.number()):
        parts.append(old.take(changes.number()))
        add, drops_other = divmod(changes.number(), 2)
        old.take(changes.number() if drops_other else add)
        parts.append(changes.take(add))
    return b"".join([*parts, old.take(old.left)])
