"""A server in between may clean a path: merge its slashes, resolve its dots, undo its escapes.

That must never turn one key or name into another. So keys go in the query, and a name that could be cleaned is not sent.
"""

import re
from urllib.parse import quote

from ._errors import Refused

_UNSAFE = re.compile(r"\A\.*\Z|[/\\%;?#\x00-\x20]")


def key_path(kind: str, key: str) -> str:
    return f"/v1/{kind}/?key={quote(key, safe='')}"


def name_path(kind: str, name: str) -> str:
    if _UNSAFE.search(name):
        raise Refused(f"the name {name!r} is empty or only dots, or has a blank or one of / \\ % ; ? #", code="invalid")
    return f"/v1/{kind}/{quote(name, safe='')}"


def wrong_answer(about: object) -> str:
    return f"the answer is about {about!r}, which was not asked for: a server on the way has changed the request"
