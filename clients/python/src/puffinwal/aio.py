"""The asyncio form of the client. Each class and method behaves like the one with its name in `puffinwal`.

Cancelling a task never cancels its operation: an accepted append may still commit. A cancelled poll or read loses no
record, and the result of a cancelled open is closed.
"""

import asyncio
import threading
import weakref
from collections import deque
from collections.abc import AsyncIterator, Callable, Iterable, Sequence
from concurrent.futures import Future
from contextlib import suppress
from queue import SimpleQueue
from typing import Any, Self, TypeVar, cast

from puffinwal import _client, _reader, _writer
from puffinwal._channels import TlsFiles
from puffinwal._consumer import ConsumeStream
from puffinwal._futures import ClientFuture, ObserverFuture, validate_timeout, wrap_future
from puffinwal._records import AppendOutcome, ConsumerCursor, ConsumerEvent, LogPage, LogRange, LogRecord, SlotAssigned
from puffinwal.errors import ClosedError

__all__ = ["Client", "Consumer", "ConsumerGroup", "PageIterator", "Reader", "Writer"]

T = TypeVar("T")
_PageFuture = ClientFuture[list[LogRecord] | None]


def _read_pages(pages: _reader.PageIterator, requests: SimpleQueue[_PageFuture | None]) -> None:
    while page := requests.get():
        try:
            page.set_result(next(pages, None))
        except Exception as error:
            page.set_exception(error)
            return


def _stop_reading(pages: _reader.PageIterator, requests: SimpleQueue[_PageFuture | None]) -> None:
    pages.close()
    requests.put(None)


class PageIterator:
    """Uses one thread until it is closed, has ended or is unreachable."""

    def __init__(self, pages: _reader.PageIterator) -> None:
        self._requests: SimpleQueue[_PageFuture | None] = SimpleQueue()
        self._stop_reading = weakref.finalize(self, _stop_reading, pages, self._requests)
        arguments = (pages, self._requests)
        threading.Thread(target=_read_pages, args=arguments, name="puffinwal-ReadRecords", daemon=True).start()
        self._next_page: _PageFuture | None = None
        self._records: deque[LogRecord] = deque()

    def __aiter__(self) -> Self:
        return self

    async def __anext__(self) -> list[LogRecord]:
        if not await self._wait_for_records():
            raise StopAsyncIteration
        page, self._records = list(self._records), deque()
        return page

    def iterate_records(self) -> AsyncIterator[LogRecord]:
        return _RecordIterator(self)

    async def _wait_for_records(self) -> bool:
        """Returns False after the whole range. A cancelled wait leaves its page for the next one."""
        while not self._records:
            if self._next_page is None:
                if not self._stop_reading.alive:
                    raise ClosedError("Read is closed")
                self._next_page = ClientFuture()
                self._requests.put(self._next_page)
            next_page = self._next_page
            page = await ObserverFuture(next_page)
            if page is None:
                self.close()
                return False
            if self._next_page is next_page:  # Otherwise a concurrent wait has added it.
                self._next_page = None
                self._records.extend(page)
        return True

    def close(self) -> None:
        self._stop_reading()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        self.close()


class _RecordIterator:
    """Unlike a generator, it does not end at a cancellation."""

    def __init__(self, pages: PageIterator) -> None:
        self._pages = pages

    def __aiter__(self) -> Self:
        return self

    async def __anext__(self) -> LogRecord:
        pages = self._pages
        if pages._records or await pages._wait_for_records():
            return pages._records.popleft()
        raise StopAsyncIteration


class Reader:
    def __init__(self, reader: _reader.Reader) -> None:
        self.log_name = reader.log_name
        self._reader = reader

    async def get_range(self) -> LogRange:
        return await wrap_future(self._reader._start_get_range())

    async def find_sequence(self, timestamp_millis: int) -> int:
        return await wrap_future(self._reader._start_find_sequence(timestamp_millis))

    def replay_records(self, start_sequence: int, end_sequence: int | None = None) -> PageIterator:
        return PageIterator(self._reader.replay_records(start_sequence, end_sequence))

    def tail_records(self, start_sequence: int) -> PageIterator:
        return PageIterator(self._reader.tail_records(start_sequence))

    def replay_records_after(self, record: LogRecord, end_sequence: int | None = None) -> PageIterator:
        return PageIterator(self._reader.replay_records_after(record, end_sequence))

    def tail_records_after(self, record: LogRecord) -> PageIterator:
        return PageIterator(self._reader.tail_records_after(record))


class Writer:
    def __init__(self, writer: _writer.Writer) -> None:
        self.log_name = writer.log_name
        self.epoch = writer.epoch
        self.start_sequence = writer.start_sequence
        self.settled_end_sequence = writer.settled_end_sequence
        self._writer = writer

    @property
    def committed_end_sequence(self) -> int:
        return self._writer.committed_end_sequence

    @property
    def last_timestamp_millis(self) -> int:
        return self._writer.last_timestamp_millis

    @property
    def termination(self) -> asyncio.Future[Exception]:
        return ObserverFuture(self._writer.termination)

    async def append_record(self, payload: bytes, timeout: float | None = None) -> int:
        return await self.append_batch((payload,), timeout)

    async def append_batch(self, payloads: Sequence[bytes], timeout: float | None = None) -> int:
        """Prefer `timeout` to a cancellation, because its error tells whether the batch was accepted."""
        timeout = validate_timeout(timeout)
        append = self._writer._offer_append(payloads)
        try:
            if timeout is None:
                return await wrap_future(append.outcome)
            async with asyncio.timeout(timeout):
                return await wrap_future(append.outcome)
        except TimeoutError:
            raise self._writer._create_timeout_error(append, timeout) from None
        except asyncio.CancelledError:
            self._writer._withdraw_append(append)
            raise

    def submit_record(self, payload: bytes) -> asyncio.Future[int]:
        return self.submit_batch((payload,))

    def submit_batch(self, payloads: Sequence[bytes]) -> asyncio.Future[int]:
        loop = asyncio.get_running_loop()  # Without one, the batch must not be accepted.
        return wrap_future(self._writer.submit_batch(payloads), loop)

    async def wait_for_capacity(self, payloads: Sequence[bytes]) -> None:
        while change := self._writer._find_capacity_wait(payloads):
            await ObserverFuture(change)

    async def wait_for_commit(self) -> None:
        await wrap_future(self._writer._start_commit_wait())

    def replay_records(self, start_sequence: int) -> PageIterator:
        return PageIterator(self._writer.replay_records(start_sequence))

    async def verify_ownership(self) -> None:
        await wrap_future(self._writer._start_verify())

    async def truncate_log(self, start_sequence: int) -> None:
        await wrap_future(self._writer._start_truncate(start_sequence))

    async def raise_timestamp(self, min_timestamp_millis: int) -> None:
        await wrap_future(self._writer._start_raise_timestamp(min_timestamp_millis))

    async def delete_log(self) -> None:
        await wrap_future(self._writer._start_delete())

    def close(self) -> None:
        self._writer.close()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        self.close()


class _ConsumerInstance:
    def __init__(self, stream: ConsumeStream) -> None:
        self._stream = stream

    async def close(self) -> None:
        await wrap_future(self._stream.start_close())

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def _poll_events(self, max_wait: float) -> list[ConsumerEvent]:
        poll = self._stream.start_poll(max_wait)
        with suppress(Exception):  # take_events raises it.
            await wrap_future(poll)
        return self._stream.take_events()


class Consumer(_ConsumerInstance):
    async def poll_pages(self, max_wait: float) -> list[LogPage]:
        return cast(list[LogPage], await self._poll_events(max_wait))

    def commit_pages(self, pages: Iterable[LogPage]) -> asyncio.Future[None]:
        return wrap_future(self._stream.start_commit(pages))


class ConsumerGroup(_ConsumerInstance):
    async def poll_events(self, max_wait: float) -> list[ConsumerEvent]:
        return await self._poll_events(max_wait)

    def commit_events(self, events: Iterable[ConsumerEvent]) -> asyncio.Future[None]:
        return wrap_future(self._stream.start_commit(events))

    async def restart_slot(self, assignment: SlotAssigned, used_epoch: int = 0) -> None:
        await wrap_future(self._stream.start_restart(assignment, used_epoch))


class Client:
    def __init__(
        self,
        address: str = _client.DEFAULT_ADDRESS,
        *,
        tls_files: TlsFiles | None = None,
        max_pending_bytes: int = _client.DEFAULT_MAX_PENDING_BYTES,
    ) -> None:
        self._client = _client.Client(address, tls_files=tls_files, max_pending_bytes=max_pending_bytes)

    async def open_writer(self, log_name: str, fencing_token: int | None = None) -> Writer:
        future = self._client._start_open_writer(log_name, fencing_token)
        return Writer(await _wait_for_open(future, _writer.Writer.close))

    def open_reader(self, log_name: str) -> Reader:
        return Reader(self._client.open_reader(log_name))

    async def resolve_append(self, log_name: str, epoch: int, sequence: int) -> AppendOutcome:
        return await wrap_future(self._client._start_resolve(log_name, epoch, sequence))

    async def list_logs(self, log_prefix: str) -> list[str]:
        return await asyncio.to_thread(self._client.list_logs, log_prefix)

    async def list_consumer_cursors(self, consumer_name: str) -> list[ConsumerCursor]:
        return await asyncio.to_thread(self._client.list_consumer_cursors, consumer_name)

    async def drop_consumer(self, consumer_name: str) -> None:
        await wrap_future(self._client._start_drop(consumer_name))

    async def open_consumer(self, consumer_name: str, log_prefix: str) -> Consumer:
        future = self._client._start_consumer(consumer_name, log_prefix, None)
        return Consumer(await _wait_for_open(future, ConsumeStream.start_close))

    async def join_group(
        self,
        consumer_name: str,
        log_prefix: str,
        *,
        member_name: str | None = None,
        rebalance_delay: float | None = None,
        poll_timeout: float | None = None,
        change_interval: float | None = None,
    ) -> ConsumerGroup:
        options = _client.encode_group_options(member_name, rebalance_delay, poll_timeout, change_interval)
        future = self._client._start_consumer(consumer_name, log_prefix, options)
        return ConsumerGroup(await _wait_for_open(future, ConsumeStream.start_close))

    def close(self) -> None:
        self._client.close()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        self.close()


async def _wait_for_open(future: Future[T], close_result: Callable[[T], Any]) -> T:
    try:
        return await wrap_future(future)
    except asyncio.CancelledError:
        future.add_done_callback(lambda done: done.exception() or close_result(done.result()))
        raise
