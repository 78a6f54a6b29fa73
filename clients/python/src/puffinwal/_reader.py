"""Reads of one log."""

from collections import deque
from collections.abc import Iterator
from concurrent.futures import Future
from typing import Self

import grpc

from puffinwal import gateway_pb2 as pb
from puffinwal._futures import check_may_block
from puffinwal._records import LogRange, LogRecord, decode_page
from puffinwal._rpc import Connection
from puffinwal.errors import ClosedError


class PageIterator:
    """Yields non-empty lists of consecutive records, for one thread. It stops only after its whole range.

    Close it unless it has reached its end; any thread may do that. An exception that interrupts its wait, such as
    KeyboardInterrupt, closes it.
    """

    def __init__(self, connection: Connection, request: pb.ReadRecordsRequest) -> None:
        self._connection = connection
        self._call = connection.start_call("ReadRecords", request)
        self._is_closed = False
        self._has_ended = False
        # The records of the latest page that neither form of iteration has returned.
        self._records: deque[LogRecord] = deque()

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> list[LogRecord]:
        if not self._wait_for_records():
            raise StopIteration
        page, self._records = list(self._records), deque()
        return page

    def iterate_records(self) -> Iterator[LogRecord]:
        """Yields the remaining records one at a time. All iterators of this read share its position."""
        return _RecordIterator(self)

    def _wait_for_records(self) -> bool:
        """Returns False after the whole range."""
        while not self._records and not self._has_ended:
            check_may_block()
            self._connection.check_open()
            if self._is_closed:
                raise ClosedError("Read is closed")
            try:
                self._records.extend(decode_page(next(self._call)).records)
            except StopIteration:
                self._has_ended = True
            except grpc.RpcError as error:
                if not self._is_closed:
                    raise self._connection.decode_status(error) from None
            except BaseException:
                # gRPC loses the page that an interrupted wait has requested.
                self._records.clear()
                self.close()
                raise
        return bool(self._records)

    def close(self) -> None:
        self._is_closed = True
        self._call.cancel()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


class _RecordIterator:
    """Unlike a generator, it does not end at an exception, after which a further `next` would look like the end."""

    def __init__(self, pages: PageIterator) -> None:
        self._pages = pages

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> LogRecord:
        pages = self._pages
        if pages._records or pages._wait_for_records():
            return pages._records.popleft()
        raise StopIteration


class Reader:
    """Reads the committed records of one log, and never fences. Thread-safe, and holds no resources."""

    def __init__(self, connection: Connection, log_name: str) -> None:
        self.log_name = log_name
        self._connection = connection

    def get_range(self) -> LogRange:
        """Returns the readable range, which reflects everything that was acknowledged before the call."""
        return self._start_get_range().result()

    def find_sequence(self, timestamp_millis: int) -> int:
        """Returns the sequence of the first readable record whose timestamp is not earlier, or the log's end."""
        return self._start_find_sequence(timestamp_millis).result()

    def replay_records(self, start_sequence: int, end_sequence: int | None = None) -> PageIterator:
        """Reads up to `end_sequence` or the log's current end. The last page ends with a whole batch."""
        request = pb.ReadRecordsRequest(
            log_name=self.log_name, start_sequence=start_sequence, end_sequence=end_sequence
        )
        return PageIterator(self._connection, request)

    def tail_records(self, start_sequence: int) -> PageIterator:
        """Also reads future records. It follows takeovers and waits through the cluster's outages."""
        request = pb.ReadRecordsRequest(log_name=self.log_name, start_sequence=start_sequence, follow=True)
        return PageIterator(self._connection, request)

    def replay_records_after(self, record: LogRecord, end_sequence: int | None = None) -> PageIterator:
        """Like `replay_records`, from the next record. Raises ClosedError if the log has lost `record`."""
        request = self._create_request_after(record)
        request.MergeFrom(pb.ReadRecordsRequest(end_sequence=end_sequence))
        return PageIterator(self._connection, request)

    def tail_records_after(self, record: LogRecord) -> PageIterator:
        """Like `tail_records`, from the next record. Raises ClosedError if the log has lost `record`."""
        request = self._create_request_after(record)
        request.follow = True
        return PageIterator(self._connection, request)

    def _create_request_after(self, record: LogRecord) -> pb.ReadRecordsRequest:
        return pb.ReadRecordsRequest(
            log_name=self.log_name,
            start_sequence=record.sequence + 1,
            previous_epoch=record.epoch,
            previous_history_number=record.history_number,
        )

    def _start_find_sequence(self, timestamp_millis: int) -> Future[int]:
        request = pb.FindSequenceRequest(log_name=self.log_name, timestamp_millis=timestamp_millis)
        return self._connection.call_unary("FindSequence", request, lambda response: int(response.sequence))

    def _start_get_range(self) -> Future[LogRange]:
        return self._connection.call_unary(
            "GetRange",
            pb.GetRangeRequest(log_name=self.log_name),
            lambda response: LogRange(response.epoch, response.start_sequence, response.end_sequence),
        )
