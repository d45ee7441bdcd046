import threading
from collections.abc import Callable
from typing import TypeVar

from ._errors import Failure, Refused

T = TypeVar("T")


class Tokens:
    """Gives each attempt its token. One that came from a function is kept until a proxy refuses it."""

    def __init__(self, token: str | Callable[[], str]):
        self._source = token if callable(token) else lambda: token
        self._lock = threading.Lock()
        self._token: str | None = None

    def use(self, send: Callable[[str], T | Failure]) -> T | Failure:
        """Sends something with the token, and once more if a proxy refuses that and there is a newer one."""
        token = self._get(None)
        if isinstance(token, Failure):
            return token
        end = send(token)
        if not (isinstance(end, Failure) and end.status == 401 and end.kind is Refused):
            return end
        fresh = self._get(token)
        if isinstance(fresh, Failure):
            return fresh
        return end if fresh == token else send(fresh)

    def _get(self, refused: str | None) -> str | Failure:
        """Of many attempts that were refused together, one asks for a new token and the others wait for it."""
        with self._lock:
            if self._token is None or self._token == refused:
                try:
                    self._token = self._source()
                except Exception as cause:
                    return Failure(Refused, f"getting a token: {cause}", code="unauthorized", cause=cause)
                if not (isinstance(self._token, str) and self._token.isascii() and self._token.isprintable()):
                    self._token = None
                    return Failure(Refused, "a token is one line of ASCII text", code="unauthorized")
            return self._token
