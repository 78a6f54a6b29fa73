"""The values that reads, consumers and resolutions return."""

from dataclasses import dataclass, fields
from enum import Enum
from typing import NamedTuple

from puffinwal import gateway_pb2 as pb


class AppendOutcome(Enum):
    """The final outcome of an append."""

    COMMITTED = pb.ResolveAppendResponse.COMMITTED
    ABSENT = pb.ResolveAppendResponse.ABSENT


class LogRange(NamedTuple):
    """The last epoch that opened a log, its truncation point, and the exclusive end of its committed records."""

    epoch: int
    start_sequence: int
    end_sequence: int


class LogRecord(NamedTuple):
    """A committed record. One that was appended alone has `batch_index` 0 and `batch_size` 1.

    `history_number` rises within a log after a possible loss, and so distinguishes a lost record from its replacement.
    It is -1 for a record that was not read from a log.
    """

    sequence: int
    epoch: int
    payload: bytes
    timestamp_millis: int
    batch_index: int
    batch_size: int
    history_number: int = -1


class LogPage(NamedTuple):
    """Consecutive records of one log, which end with a whole batch."""

    log_name: str
    records: list[LogRecord]


@dataclass(frozen=True)
class SlotAssigned:
    """The instance starts to read the slot's logs at their cursors. `token` rises with every assignment."""

    slot: int
    token: int


@dataclass(frozen=True)
class SlotRevoked:
    """The instance has stopped reading the slot's logs. Commit or discard their records before the next poll."""

    slot: int
    token: int


@dataclass(frozen=True)
class SlotProgress:
    """The slot's uncommitted records and changes that were acknowledged before `time_millis` have arrived."""

    slot: int
    time_millis: int


class ChangeKind(Enum):
    """CREATED precedes a log's records, and DELETED follows them."""

    CREATED = pb.LogChange.CREATED
    OPENED = pb.LogChange.OPENED
    TRUNCATED = pb.LogChange.TRUNCATED
    DELETED = pb.LogChange.DELETED


@dataclass(frozen=True)
class LogChange:
    """A committed change of a log, with its state at this point of the events. It needs no commit."""

    kind: ChangeKind
    log_name: str
    slot: int
    epoch: int
    token_offset: int
    truncation_point: int
    next_sequence: int
    time_millis: int


class ConsumerCursor(NamedTuple):
    """`sequence` is where the consumer would resume in the log."""

    log_name: str
    sequence: int
    truncation_point: int
    end_sequence: int


ConsumerEvent = LogPage | SlotAssigned | SlotRevoked | SlotProgress | LogChange


def decode_page(page: pb.LogPage) -> LogPage:
    records = [
        LogRecord(
            item.sequence,
            item.epoch,
            item.payload,
            item.timestamp_millis,
            item.batch_index,
            item.batch_size,
            item.history_number,
        )
        for item in page.records
    ]
    return LogPage(page.log_name, records)


def decode_event(event: pb.ConsumerEvent) -> ConsumerEvent:
    match event.WhichOneof("event"):
        case "slot_assigned":
            return SlotAssigned(event.slot_assigned.slot, event.slot_assigned.token)
        case "slot_revoked":
            return SlotRevoked(event.slot_revoked.slot, event.slot_revoked.token)
        case "slot_progress":
            return SlotProgress(event.slot_progress.slot, event.slot_progress.time_millis)
        case "log_change":
            kind, *values = (getattr(event.log_change, field.name) for field in fields(LogChange))
            return LogChange(ChangeKind(kind), *values)
    return decode_page(event.page)
