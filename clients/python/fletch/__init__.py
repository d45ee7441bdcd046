"""The Python client of Fletch.

A Client gives every write an operation ID and repeats it under that ID, at other proxies if need be,
until it has a final answer or its time is up. A write therefore takes effect at most once. Its failure
is a FletchError, which is Refused only if no attempt can still take effect.
"""

from ._client import CallResult, Client, Object, TxnResult
from ._cluster import new_id
from ._errors import FletchError, ProcedureError, Refused, Rejected, Unknown
from ._feeds import FeedChange, FeedGap, FeedPage, GapError
from ._watch import Event, Watch

__all__ = [
    "CallResult", "Client", "Event", "FeedChange", "FeedGap", "FeedPage", "FletchError", "GapError", "Object", "ProcedureError",
    "Refused", "Rejected", "TxnResult", "Unknown", "Watch", "new_id",
]
