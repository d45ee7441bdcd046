import json
from decimal import Decimal
from typing import Any


def decode(text: bytes) -> Any:
    """Parse an answer. An integer with more digits than Python converts is a Decimal."""
    return json.loads(text, parse_int=_integer)


def _integer(digits: str) -> int | Decimal:
    try:
        return int(digits)
    except ValueError:  # one such value must not spoil a whole listing or watch
        return Decimal(digits)
