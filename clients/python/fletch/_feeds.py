"""The types of change feeds. docs/feeds.md explains them."""

from dataclasses import dataclass
from datetime import datetime
from typing import Any, Self


@dataclass(frozen=True, slots=True)
class FeedChange:
    """A write or a delete. An object of a snapshot has only a key, a version and a value."""

    key: str
    version: int  # grows with each change to the key, deletes included; go by it, since changes may come out of order
    previous: int  # the version that it replaces, or 0 if the key was absent
    value: Any
    deleted: bool
    erased: bool
    previous_value: Any
    operation: str | None  # the ID of what made the change; its `parts` changes are together, in one page
    parts: int
    at: datetime | None
    procedure: str | None
    module_version: int | None

    @classmethod
    def of(cls, c: dict[str, Any]) -> Self:
        at = datetime.fromisoformat(c["at"]) if "at" in c else None
        return cls(
            c["key"], c["version"], c.get("previous", 0), c.get("value"), "deleted" in c, "erased" in c, c.get("previous_value"),
            c.get("operation"), c.get("parts", 0), at, c.get("procedure"), c.get("module_version"),
        )


@dataclass(frozen=True)
class FeedGap:
    """Stands for changes that a consumer will not get."""

    shelf: int
    reason: str  # "dropped", "recovered" or "rewound"
    operations: int | None


@dataclass(frozen=True)
class FeedPage:
    changes: list[FeedChange]
    cursor: str  # save it together with what the page has changed, or after that
    snapshot: bool  # the changes are objects of a snapshot, which is whole at the first page without this
    caught_up: bool
    gaps: list[FeedGap]
    unreached_shelves: list[int]  # their changes come in later pages

    @classmethod
    def of(cls, page: dict[str, Any]) -> Self:
        changes = [FeedChange.of(change) for change in page["changes"]]
        gaps = [FeedGap(gap["shelf"], gap["reason"], gap.get("operations")) for gap in page.get("gaps", [])]
        return cls(changes, page["cursor"], page["snapshot"], page["caught_up"], gaps, page.get("unreached_shelves", []))


class GapError(Exception):
    """Some changes are gone for good. Start again from a snapshot, or deal with `page` and go on from its cursor."""

    def __init__(self, page: FeedPage) -> None:
        super().__init__(page)
        self.page = page

    def __str__(self) -> str:
        return f"the feed lacks some changes: {self.page.gaps}"
