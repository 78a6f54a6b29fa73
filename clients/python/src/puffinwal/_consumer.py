"""Consumers and consumer groups."""

import threading
from collections.abc import Iterable
from concurrent.futures import Future, InvalidStateError
from contextlib import suppress
from typing import Any, Self, cast

from puffinwal import gateway_pb2 as pb
from puffinwal._futures import ClientFuture, join_futures, transform_future
from puffinwal._records import ConsumerEvent, LogPage, LogRecord, SlotAssigned, SlotRevoked, decode_event
from puffinwal._rpc import Connection
from puffinwal._stream import Stream

# With names of 255 bytes, a request with this many cursors is within the gateway's limit.
_MAX_CURSOR_COUNT = 10_000


def _get_commit_order(record: LogRecord | pb.ProcessedRecord) -> tuple[int, int]:
    """A replacement follows every lost record, whatever its sequence."""
    return max(0, record.history_number), record.sequence


def _limit_wait(source: Future[Any], max_wait: float) -> Future[None]:
    """Returns a future that completes when `source` is done, or after `max_wait` seconds."""
    wait: Future[None] = ClientFuture()

    def end_wait(_: object = None) -> None:
        timer.cancel()
        with suppress(InvalidStateError):
            wait.set_result(None)

    timer = threading.Timer(max_wait, end_wait)
    timer.daemon = True
    source.add_done_callback(end_wait)
    timer.start()
    return wait


class ConsumeStream(Stream):
    """One Consume call."""

    def __init__(self, connection: Connection) -> None:
        # A poll stays here until its result is returned. Otherwise an interrupted or cancelled wait would lose
        # its records, and a later commit would skip them.
        self._poll: Future[list[tuple[int | None, ConsumerEvent]]] | None = None
        self._assignments: dict[int, SlotAssigned] = {}
        # Until its revocation, a restarted slot's pages follow records that the application has lost.
        self._restarted_slots: set[int] = set()
        super().__init__(connection, "Consume")

    def start_open(self, request: pb.OpenConsumer) -> Future["ConsumeStream"]:
        def get_stream(reply: Future[None]) -> ConsumeStream:
            if error := reply.exception():
                self.start_close()
                raise error
            return self

        return transform_future(self.start_request(pb.ConsumeRequest(open=request)), get_stream)

    def start_poll(self, max_wait: float) -> Future[Any]:
        """Starts a poll, or continues one whose wait was interrupted. Call `take_events` once the result is done."""
        if self._poll is not None:
            return _limit_wait(self._poll, max_wait)
        self._poll = self.start_request(
            pb.ConsumeRequest(poll=pb.PollEvents(max_wait_millis=round(max_wait * 1000))),
            lambda response: [
                (event.slot if event.HasField("slot") else None, decode_event(event)) for event in response.events
            ],
        )
        return self._poll

    def take_events(self) -> list[ConsumerEvent]:
        """Returns no events if the poll is still pending."""
        poll = self._poll
        if poll is None:
            raise RuntimeError("Another poll of this consumer was pending")
        if not poll.done():
            return []
        self._poll = None
        events: list[ConsumerEvent] = []
        for slot, event in poll.result():
            if isinstance(event, SlotAssigned):
                self._assignments[event.slot] = event
                self._restarted_slots.discard(event.slot)
            elif isinstance(event, SlotRevoked):
                self._assignments.pop(event.slot, None)
            elif slot in self._restarted_slots:
                continue
            events.append(event)
        return events

    def poll_events(self, max_wait: float) -> list[ConsumerEvent]:
        self.start_poll(max_wait).exception()
        return self.take_events()

    def start_commit(self, events: Iterable[ConsumerEvent]) -> Future[None]:
        last_records: dict[str, pb.ProcessedRecord] = {}
        for page in events:
            if isinstance(page, LogPage) and page.records:
                record = page.records[-1]
                last = last_records.get(page.log_name)
                if last is None or _get_commit_order(last) < _get_commit_order(record):
                    last_records[page.log_name] = pb.ProcessedRecord(
                        log_name=page.log_name,
                        sequence=record.sequence,
                        batch_index=record.batch_index,
                        batch_size=record.batch_size,
                        epoch=record.epoch,
                        history_number=record.history_number,
                    )
        cursors = list(last_records.values())
        commits = [
            self.start_request(
                pb.ConsumeRequest(commit=pb.CommitRecords(last_records=cursors[index : index + _MAX_CURSOR_COUNT]))
            )
            for index in range(0, len(cursors), _MAX_CURSOR_COUNT)
        ]
        return join_futures(commits)

    def start_restart(self, assignment: SlotAssigned, used_epoch: int) -> Future[None]:
        message = pb.SlotAssignment(slot=assignment.slot, token=assignment.token)
        request = pb.ConsumeRequest(restart_slot=pb.RestartSlot(assignment=message, used_epoch=used_epoch))
        if self._assignments.get(assignment.slot) == assignment:
            self._restarted_slots.add(assignment.slot)
        return self.start_request(request)

    def start_close(self) -> Future[None]:
        self.send_command(None)
        return self.termination


class _ConsumerInstance:
    def __init__(self, stream: ConsumeStream) -> None:
        self._stream = stream

    def close(self) -> None:
        """Stops reading, and waits until the pending commits have ended. The consumer stays registered."""
        self._stream.start_close().result()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


class Consumer(_ConsumerInstance):
    """Follows every log under a prefix. The next open repeats the uncommitted records. One thread polls."""

    def poll_pages(self, max_wait: float) -> list[LogPage]:
        """Returns the next pages, or none after `max_wait` seconds."""
        return cast(list[LogPage], self._stream.poll_events(max_wait))

    def commit_pages(self, pages: Iterable[LogPage]) -> Future[None]:
        """Moves each log's cursor past its pages, or past the last whole batch of a shortened page. Never blocks."""
        return self._stream.start_commit(pages)


class ConsumerGroup(_ConsumerInstance):
    """One of the instances that divide the logs of a consumer. One thread polls."""

    def poll_events(self, max_wait: float) -> list[ConsumerEvent]:
        """Returns the next events in order, or none after `max_wait` seconds.

        The call also states that the application has finished with the slots that the previous poll has revoked.
        """
        return self._stream.poll_events(max_wait)

    def commit_events(self, events: Iterable[ConsumerEvent]) -> Future[None]:
        """Like `Consumer.commit_pages`, for the pages among `events`."""
        return self._stream.start_commit(events)

    def restart_slot(self, assignment: SlotAssigned, used_epoch: int = 0) -> None:
        """Makes the group assign the slot again, from its cursors, with a greater token that exceeds `used_epoch`.

        No later poll returns a page of `assignment`. Commits of the slot are ignored until the poll after its
        revocation.
        """
        self._stream.start_restart(assignment, used_epoch).result()
