"""Every way in which a call can fail. Only `Unknown` leaves any doubt about what happened."""

from ledgerline._native import Proof


class Error(Exception):
    """Unless it is an `Unknown`, the call has had no effect."""

    def __str__(self) -> str:
        return str(self.args[0]) if self.args else ""


class Conflict(Error):
    """Other transactions got in the way until the time was up. It is safe to try again.

    `key` is the contended key, or the prefix of a scan, if one can be singled out.
    """

    def __init__(self, message: str = "", key: str | None = None) -> None:
        super().__init__(message, key)
        self.key = key


class Denied(Error):
    """It breaks a limit or a table's rules. Trying again will not help.

    `key`, `field` and `rule` say where, as far as each applies.
    """

    def __init__(
        self,
        message: str = "",
        key: str | None = None,
        field: str | None = None,
        rule: str | None = None,
    ) -> None:
        super().__init__(message, key, field, rule)
        self.key, self.field, self.rule = key, field, rule


class Unavailable(Error):
    """Too few replicas answered, they are overloaded, or seals have stopped. Try again later."""


class Unknown(Error):
    """It may have been saved, or may yet be.

    Keep `header` and ask `Client.outcome`, or try again under the same idempotency key.
    """

    def __init__(self, message: str, header: bytes) -> None:
        super().__init__(message, header)
        self.header = header


class AlreadyExists(Error):
    """A key given to `create` is taken."""

    def __init__(self, message: str, key: str) -> None:
        super().__init__(message, key)
        self.key = key


class AlreadySaved(Error):
    """An earlier transaction with the same idempotency key and request is saved.

    Its `proof` is missing only if the replicas no longer keep it, or did not supply it in time.
    """

    def __init__(self, message: str, proof: Proof | None) -> None:
        super().__init__(message, proof)
        self.proof = proof


class KeyReused(Error):
    """The idempotency key has been used for a different request. `proof` is of that one."""

    def __init__(self, message: str, proof: Proof | None) -> None:
        super().__init__(message, proof)
        self.proof = proof


class Expired(Error):
    """The replicas no longer keep that outcome or snapshot. Asking again will not help."""


class CursorExpired(Expired):
    """Changes have been missed for good. Read a snapshot, and start a feed at its `as_of`."""


class InvalidProof(Error):
    """What was given to `verify` proves nothing."""


class HarborError(Error):
    """Harbor's own rules stop it: the patient is not covered, the claim is already paid..."""
