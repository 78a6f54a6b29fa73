"""The Python client of Puffin WAL. It connects to `puffin gateway start`; `puffinwal.aio` is its asyncio form."""

from puffinwal._client import Client, TlsFiles
from puffinwal._consumer import Consumer, ConsumerGroup
from puffinwal._reader import PageIterator, Reader
from puffinwal._records import AppendOutcome, ConsumerEvent, LogPage, LogRange, LogRecord, SlotAssigned, SlotRevoked
from puffinwal._writer import Writer
from puffinwal.errors import (
    AppendNotAcceptedError,
    AppendPendingError,
    AppendRejectedError,
    BackpressureError,
    ClosedError,
    ConsumerExpiredError,
    ConsumerNotFoundError,
    FencedError,
    LogNotFoundError,
    OutcomeExpiredError,
    OutcomeUnknownError,
    PuffinError,
    QueueFullError,
    QuotaExceededError,
    RequestRefusedError,
    StorageFullError,
    TruncatedError,
    UnavailableError,
)

__all__ = [
    "AppendNotAcceptedError",
    "AppendOutcome",
    "AppendPendingError",
    "AppendRejectedError",
    "BackpressureError",
    "Client",
    "ClosedError",
    "Consumer",
    "ConsumerEvent",
    "ConsumerExpiredError",
    "ConsumerGroup",
    "ConsumerNotFoundError",
    "FencedError",
    "LogNotFoundError",
    "LogPage",
    "LogRange",
    "LogRecord",
    "OutcomeExpiredError",
    "OutcomeUnknownError",
    "PageIterator",
    "PuffinError",
    "QueueFullError",
    "QuotaExceededError",
    "Reader",
    "RequestRefusedError",
    "SlotAssigned",
    "SlotRevoked",
    "StorageFullError",
    "TlsFiles",
    "TruncatedError",
    "UnavailableError",
    "Writer",
]
