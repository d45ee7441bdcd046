"""A child process inherits its parent's sockets, and its locks in whatever state they were, but none of its other threads.

Two processes that use one connection read each other's answers. So all such state belongs to one process.
"""

import os
from collections.abc import Callable
from typing import Generic, TypeVar

T = TypeVar("T")

_forks = 0


def _count_fork() -> None:
    global _forks
    _forks += 1


if hasattr(os, "register_at_fork"):  # Windows has no fork
    os.register_at_fork(after_in_child=_count_fork)


def identity() -> tuple[int, int]:
    """Differs in every descendant. A server written in C may fork without telling Python, and a process ID may be used again."""
    return os.getpid(), _forks


class PerProcess(Generic[T]):
    """A value that each process makes for itself. It takes no lock, so two threads of a new child may each make one."""

    def __init__(self, make: Callable[[], T], disown: Callable[[T], None]):
        self._make = make
        self._disown = disown  # gets the parent's value
        self._held = identity(), make()

    def get(self) -> T:
        owner, value = self._held
        if owner != identity():
            self._disown(value)
            value = self._make()
            self._held = identity(), value
        return value
