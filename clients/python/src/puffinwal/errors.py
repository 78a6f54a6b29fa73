"""The Java client's exceptions, with the suffix Error. An invalid argument raises ValueError."""

from typing import Any

from puffinwal._futures import ClientFuture


def _restore_error(error_type: type[Exception], *arguments: object) -> Exception:
    """Omits the constructor, whose parameters are not the exception's `args`."""
    return error_type.__new__(error_type, *arguments)


class PuffinError(Exception):
    """The base class of the client's failures. They can be pickled, without their futures."""

    def __reduce__(self) -> tuple[Any, ...]:
        fields = {name: value for name, value in vars(self).items() if not isinstance(value, ClientFuture)}
        return _restore_error, (type(self), *self.args), fields


class AppendRejectedError(PuffinError):
    """The record has never been readable and never will be. `__cause__` is why the writer stopped."""

    def __init__(self, cause: Exception) -> None:
        super().__init__(f"Append rejected; the record is not in the log. {cause}")
        self.__cause__ = cause


class OutcomeUnknownError(PuffinError):
    """The record may or may not be in the log. Do not resubmit it until `resolve_append` returns ABSENT."""

    def __init__(self, log_name: str, epoch: int, sequence: int, cause: Exception | None = None) -> None:
        super().__init__(
            f"Append outcome unknown: log={log_name} epoch={epoch} sequence={sequence}."
            " Open the log at a later epoch and resolve the append before resubmitting the record."
        )
        self.log_name = log_name
        self.epoch = epoch
        self.sequence = sequence
        self.__cause__ = cause


class AppendPendingError(PuffinError):
    """The timeout passed after the writer accepted the record, which may still commit. Wait for or await `outcome`."""

    def __init__(self, log_name: str, epoch: int, sequence: int, outcome: ClientFuture[int]) -> None:
        super().__init__(
            f"Append is accepted and still pending: log={log_name} epoch={epoch} sequence={sequence}."
            " Do not resubmit the record; wait for its outcome."
        )
        self.log_name = log_name
        self.epoch = epoch
        self.sequence = sequence
        self.outcome = outcome


class BackpressureError(PuffinError):
    """The record was not accepted and has no sequence. The writer remains usable."""


class AppendNotAcceptedError(BackpressureError):
    """The timeout passed before the writer accepted the record, so it may be submitted again."""


class QueueFullError(BackpressureError):
    """A limit of the client or the gateway is reached."""


class StorageFullError(BackpressureError):
    """The nodes are full, or the log has reached its limit. Truncation still works."""


class QuotaExceededError(StorageFullError):
    """The logs under `log_prefix` use all the space or the rate of their quota."""

    def __init__(self, message: str, log_prefix: str) -> None:
        super().__init__(message)
        self.log_prefix = log_prefix


class FencedError(PuffinError):
    """An epoch of at least `fencing_epoch` has claimed the log."""

    def __init__(self, message: str, fencing_epoch: int) -> None:
        super().__init__(message)
        self.fencing_epoch = fencing_epoch


class TruncatedError(PuffinError):
    """The requested record is below the truncation point `start_sequence`."""

    def __init__(self, message: str, start_sequence: int) -> None:
        super().__init__(message)
        self.start_sequence = start_sequence


class UnavailableError(PuffinError):
    """The operation timed out, or the gateway is unreachable. The operation may have taken effect."""


class RequestRefusedError(PuffinError):
    """No retry can succeed, for example because a permission is denied."""


class LogNotFoundError(PuffinError):
    """The log was never created or has been deleted."""


class OutcomeExpiredError(PuffinError):
    """The epoch is too old to resolve. This does not mean that the append is absent."""


class ClosedError(PuffinError):
    """The writer, consumer or client is closed."""


class ConsumerNotFoundError(PuffinError):
    """The consumer has been dropped, has expired or was reset."""


class ConsumerExpiredError(ConsumerNotFoundError):
    """The cluster has released records that the consumer had not committed."""
