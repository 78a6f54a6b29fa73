"""The blocking client."""

import threading
from concurrent.futures import Future
from typing import Self

from puffinwal import gateway_pb2 as pb
from puffinwal._channels import TlsFiles
from puffinwal._consumer import Consumer, ConsumerGroup, ConsumeStream
from puffinwal._reader import Reader
from puffinwal._records import AppendOutcome, ConsumerCursor
from puffinwal._rpc import Connection, decode_failure
from puffinwal._writer import Writer, WriteStream
from puffinwal.errors import OutcomeUnknownError

DEFAULT_ADDRESS = "127.0.0.1:7500"
DEFAULT_MAX_PENDING_BYTES = 64 << 20


class Client:
    """A connection to one gateway, shared by all logs of a process. Thread-safe.

    While the gateway is unreachable, calls raise UnavailableError. The client reconnects, but its earlier writers,
    reads and consumers have ended.
    """

    def __init__(
        self,
        address: str = DEFAULT_ADDRESS,
        *,
        tls_files: TlsFiles | None = None,
        max_pending_bytes: int = DEFAULT_MAX_PENDING_BYTES,
    ) -> None:
        """`address` is HOST:PORT or unix:PATH. Beyond `max_pending_bytes`, each writer has one pending append."""
        self._connection = Connection(address, tls_files)
        self._max_pending_bytes = max_pending_bytes
        self._lock = threading.Lock()
        self._write_stream: WriteStream | None = None

    def open_writer(self, log_name: str, fencing_token: int | None = None) -> Writer:
        """Takes ownership of a log, which it creates if necessary. Fences earlier writers and settles their appends.

        With `fencing_token`, it raises FencedError unless that exceeds every epoch that has opened the log.
        """
        return self._start_open_writer(log_name, fencing_token).result()

    def open_reader(self, log_name: str) -> Reader:
        """Returns a reader, without I/O."""
        return Reader(self._connection, log_name)

    def resolve_append(self, log_name: str, epoch: int, sequence: int) -> AppendOutcome:
        """Returns an append's final outcome. Raises OutcomeUnknownError if that needs a later open of the log."""
        return self._start_resolve(log_name, epoch, sequence).result()

    def list_logs(self, log_prefix: str) -> list[str]:
        """Returns the sorted names of the logs that start with `log_prefix`."""
        parts = self._connection.call_list("ListLogs", pb.ListLogsRequest(log_prefix=log_prefix))
        return [name for part in parts for name in part.log_names]

    def open_consumer(self, consumer_name: str, log_prefix: str) -> Consumer:
        """Registers the consumer if necessary, and starts to read every log under `log_prefix` at its cursor."""
        return Consumer(self._start_consumer(consumer_name, log_prefix, None).result())

    def join_group(
        self,
        consumer_name: str,
        log_prefix: str,
        *,
        member_name: str | None = None,
        rebalance_delay: float | None = None,
        poll_timeout: float | None = None,
        change_interval: float | None = None,
    ) -> ConsumerGroup:
        """Like `open_consumer`, for one of several instances that divide the logs. Durations are in seconds.

        With `change_interval`, it also reports LogChange and SlotProgress, for which it queries all logs that often.
        """
        options = encode_group_options(member_name, rebalance_delay, poll_timeout, change_interval)
        return ConsumerGroup(self._start_consumer(consumer_name, log_prefix, options).result())

    def list_consumer_cursors(self, consumer_name: str) -> list[ConsumerCursor]:
        """Returns the consumer's cursor in each of its logs, sorted by log name."""
        parts = self._connection.call_list("ListCursors", pb.ListCursorsRequest(consumer_name=consumer_name))
        return [
            ConsumerCursor(cursor.log_name, cursor.sequence, cursor.truncation_point, cursor.end_sequence)
            for part in parts
            for cursor in part.cursors
        ]

    def drop_consumer(self, consumer_name: str) -> None:
        """Removes a consumer, stops its instances, and releases the records that it held."""
        self._start_drop(consumer_name).result()

    def close(self) -> None:
        """Ends all writers, reads and consumers without waiting. Pending appends become unknown."""
        self._connection.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _start_open_writer(self, log_name: str, fencing_token: int | None) -> Future[Writer]:
        with self._lock:
            stream = self._write_stream
            if stream is None or not stream.accepts_writers():
                if stream is not None:
                    stream.end_when_unused()
                stream = self._write_stream = WriteStream(self._connection, self._max_pending_bytes)
            return stream.start_open(log_name, fencing_token)

    def _start_resolve(self, log_name: str, epoch: int, sequence: int) -> Future[AppendOutcome]:
        def decode_resolve_failure(failure: pb.Failure) -> Exception:
            if failure.code == pb.Failure.OUTCOME_UNKNOWN:
                return OutcomeUnknownError(log_name, epoch, sequence)
            return decode_failure(failure)

        request = pb.ResolveAppendRequest(log_name=log_name, epoch=epoch, sequence=sequence)
        return self._connection.call_unary(
            "ResolveAppend", request, lambda response: AppendOutcome(response.outcome), decode_resolve_failure
        )

    def _start_drop(self, consumer_name: str) -> Future[None]:
        request = pb.DropConsumerRequest(consumer_name=consumer_name)
        return self._connection.call_unary("DropConsumer", request, lambda _: None)

    def _start_consumer(
        self, consumer_name: str, log_prefix: str, group: pb.GroupOptions | None
    ) -> Future[ConsumeStream]:
        request = pb.OpenConsumer(consumer_name=consumer_name, log_prefix=log_prefix, group=group)
        return ConsumeStream(self._connection).start_open(request)


def encode_group_options(
    member_name: str | None, rebalance_delay: float | None, poll_timeout: float | None, change_interval: float | None
) -> pb.GroupOptions:
    return pb.GroupOptions(
        member_name=member_name,
        rebalance_delay_millis=None if rebalance_delay is None else round(rebalance_delay * 1000),
        poll_timeout_millis=None if poll_timeout is None else round(poll_timeout * 1000),
        change_interval_millis=None if change_interval is None else round(change_interval * 1000),
    )
