import json
import math
from dataclasses import dataclass, field


class FletchError(Exception):
    """The failure of an operation.

    `status` and `code` are those of the last answer, and None if none came. `id` is the operation ID of
    a write. After a rejection, `versions` has the version of each of the operation's keys. `retry_after`, if it
    is not 0, is how many seconds to wait before trying again. After a 429 it has jitter already. A request
    that the client has held back for overload has 429 and "overloaded", as if it had been sent.
    """

    outcome: str

    def __init__(
        self, detail: str, status: int | None = None, code: str | None = None,
        id: str | None = None, versions: dict[str, int] | None = None, retry_after: float = 0,
    ):
        super().__init__(detail)
        self.detail = detail
        self.status = status
        self.code = code
        self.id = id
        self.versions = versions or {}
        self.retry_after = retry_after


class Rejected(FletchError):
    """It ran and said no. That is final for its ID, and it changed nothing."""

    outcome = "rejected"


class ProcedureError(FletchError):
    """Its procedure went wrong. That too is final and changed nothing.

    It is not a Rejected, so that code which tells a shopper "sold out" does not catch it.
    """

    outcome = "rejected"


class Refused(FletchError):
    """It had no effect and never will."""

    outcome = "refused"


class Unknown(FletchError):
    """It may have happened, or may yet. Repeat it with its `id` to find out."""

    outcome = "unknown"


@dataclass
class Failure:
    """How one attempt has failed."""

    kind: type[FletchError]
    detail: str
    status: int | None = None
    code: str | None = None
    versions: dict[str, int] = field(default_factory=dict)
    retry_after: float = 0
    cause: BaseException | None = None
    sure_for: str = ""  # the address that a write must have been sent to for its refusal to be true of every copy, or "*" for any
    sure_within: float = math.inf  # and the age in seconds that its attempt must be under
    run: str = ""  # set by a proxy that has restarted, and takes only attempts that name it

    @classmethod
    def of(cls, kind: type[FletchError], cause: BaseException) -> "Failure":
        return cls(kind, str(cause) or type(cause).__name__, cause=cause)

    @classmethod
    def parse(cls, status: int, body: bytes, retry_after: str | None) -> "Failure":
        """Trusts only an outcome that a proxy has stated.

        Anything else came from something in between, which may have passed the request on.
        """
        try:
            problem = json.loads(body)
            kind = {"rejected": Rejected, "refused": Refused, "unknown": Unknown}[problem["outcome"]]
        except (ValueError, KeyError, TypeError):
            problem = {"detail": f"this {status} is not an answer of Fletch"}
            kind = Unknown
        if kind is Rejected and problem.get("error"):
            kind = ProcedureError
        seconds = int(retry_after) if retry_after and retry_after.isdecimal() else 0
        return cls(
            kind, problem.get("detail", ""), status, problem.get("code"), problem.get("versions", {}), seconds,
            sure_for=problem.get("sure_for", ""), sure_within=problem.get("sure_within_ms", math.inf) / 1000, run=problem.get("run", ""),
        )

    @property
    def permanent(self) -> bool:
        """Whether a proxy has said that the request itself is at fault."""
        return self.code is not None and (self.status or 0) < 500 and self.status not in (408, 429)

    def error(self, id: str | None = None) -> FletchError:
        error = self.kind(self.detail, self.status, self.code, id, self.versions, self.retry_after)
        error.__cause__ = self.cause
        return error
