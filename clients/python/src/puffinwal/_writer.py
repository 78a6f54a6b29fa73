"""Writers, and the call that carries all writers of a client."""

import time
from collections import deque
from collections.abc import Iterator, Sequence
from concurrent.futures import Future
from queue import Empty
from typing import NamedTuple, Self

from puffinwal import errors
from puffinwal import gateway_pb2 as pb
from puffinwal._reader import PageIterator, Reader
from puffinwal._rpc import Connection, create_future, decode_failure, transform_future
from puffinwal._stream import Stream

MAX_BATCH_BYTES = 2 << 20
MAX_BATCH_RECORD_COUNT = 1000
_RECORD_OVERHEAD_BYTES = 128
# A request takes no further command once it has this size or count, so it is within the gateway's limits.
_TARGET_REQUEST_BYTES = 1 << 20
_MAX_COMMAND_COUNT = 4096


class PendingAppend(NamedTuple):
    sequence: int
    cost_bytes: int
    outcome: Future[int]


def compute_cost_bytes(payloads: Sequence[bytes]) -> int:
    """Validates an append, and returns its share of the writer's window."""
    payload_bytes = sum(map(len, payloads))
    if not 1 <= len(payloads) <= MAX_BATCH_RECORD_COUNT or payload_bytes > MAX_BATCH_BYTES:
        raise ValueError(
            f"An append needs 1 to {MAX_BATCH_RECORD_COUNT} records and at most {MAX_BATCH_BYTES} bytes:"
            f" record_count={len(payloads)} payload_bytes={payload_bytes}"
        )
    return payload_bytes + len(payloads) * _RECORD_OVERHEAD_BYTES


class WriteStream(Stream):
    """One Write call. Its lock also guards the state of its writers."""

    def __init__(self, connection: Connection, max_pending_bytes: int) -> None:
        self.writers: dict[int, Writer] = {}
        self.max_pending_bytes = max_pending_bytes
        self.pending_bytes = 0
        self._capacity_change: Future[None] | None = None
        super().__init__(connection, "Write")

    def start_open(self, log_name: str, fencing_token: int | None) -> Future["Writer"]:
        def add_writer(reply: pb.WriteReply) -> Writer:
            writer = Writer(self, Reader(self._connection, log_name), reply.opened)
            with self.lock:
                self.writers[reply.opened.writer_id] = writer
            return writer

        request = pb.OpenWriter(log_name=log_name, fencing_token=fencing_token)
        return self.start_request(pb.WriteCommand(open=request), add_writer)

    def get_capacity_change(self) -> Future[None]:
        """Returns a future that completes after the next change of any writer. The caller holds the lock."""
        if self._capacity_change is None:
            self._capacity_change = create_future()
        return self._capacity_change

    def signal_capacity_change(self) -> None:
        with self.lock:
            change, self._capacity_change = self._capacity_change, None
        if change is not None:
            change.set_result(None)

    def _iterate_requests(self) -> Iterator[pb.WriteRequest]:
        while True:
            commands = [self._commands.get()]
            request_bytes = 0
            while commands[-1] is not None and len(commands) < _MAX_COMMAND_COUNT:
                request_bytes += commands[-1].ByteSize()
                if request_bytes >= _TARGET_REQUEST_BYTES:
                    break
                try:
                    commands.append(self._commands.get_nowait())
                except Empty:
                    break
            if commands[-1] is None:  # Only the end of the call sends it.
                return
            yield pb.WriteRequest(commands=commands)

    def _handle_response(self, response: pb.WriteResponse) -> None:
        for reply in response.replies:
            self._handle_reply(reply)
        for progress in response.progress:
            if writer := self.writers.get(progress.writer_id):
                writer._handle_progress(progress)
        self.signal_capacity_change()

    def _handle_end(self, cause: Exception) -> None:
        with self.lock:
            writers = list(self.writers.values())
        for writer in writers:
            writer._stop_writer(cause)


class Writer:
    """The owner of one log at one epoch. Thread-safe. It never reopens the log or resubmits an append.

    Accepted appends get consecutive sequences from `settled_end_sequence` on. Each has one outcome: its first
    sequence if it is committed, AppendRejectedError, or OutcomeUnknownError. Without a majority it stays pending.
    The callbacks of futures run on the client's thread, and must not block.
    """

    def __init__(self, stream: WriteStream, reader: Reader, opened: pb.WriterOpened) -> None:
        self.log_name: str = reader.log_name
        self.epoch: int = opened.epoch
        self.start_sequence: int = opened.start_sequence
        """The truncation point at the time of the open."""
        self.settled_end_sequence: int = opened.settled_end_sequence
        """The exclusive end of the records of earlier epochs."""
        self.committed_end_sequence: int = opened.settled_end_sequence
        self.last_timestamp_millis: int = opened.last_timestamp_millis
        """No committed record has a later timestamp. Pass it to `raise_timestamp` of the log with the effect."""
        self.termination: Future[Exception] = create_future()
        """Completes with the reason why the writer has stopped."""
        self._stream = stream
        self._reader = reader
        self._id = opened.writer_id
        self._window_bytes = opened.window_bytes
        self._next_sequence = opened.settled_end_sequence
        self._pending: deque[PendingAppend] = deque()
        self._pending_bytes = 0
        self._last_outcome: Future[int] = create_future()
        self._last_outcome.set_result(-1)
        self._storage_failure: pb.Failure | None = None
        self._stop_cause: Exception | None = None
        self._first_append_error: Exception | None = None

    def append_record(self, payload: bytes, timeout: float | None = None) -> int:
        """Like `append_batch`, for one record."""
        return self.append_batch((payload,), timeout)

    def append_batch(self, payloads: Sequence[bytes], timeout: float | None = None) -> int:
        """Waits for capacity and then for the commit of an atomic batch, and returns its first sequence.

        After `timeout` seconds it raises AppendNotAcceptedError or AppendPendingError.
        """
        deadline = compute_deadline(timeout)
        try:
            while not isinstance(append := self._offer_append(payloads), PendingAppend):
                append.result(compute_timeout(deadline))
        except TimeoutError:
            raise self._create_not_accepted_error(timeout) from None
        try:
            return append.outcome.result(compute_timeout(deadline))
        except TimeoutError:
            raise errors.AppendPendingError(self.log_name, self.epoch, append.sequence, append.outcome) from None

    def submit_record(self, payload: bytes) -> Future[int]:
        """Like `submit_batch`, for one record."""
        return self.submit_batch((payload,))

    def submit_batch(self, payloads: Sequence[bytes]) -> Future[int]:
        """Accepts an atomic batch without blocking, and returns the future of its outcome.

        Raises BackpressureError if it has no capacity, and AppendRejectedError if the writer has stopped.
        """
        cost_bytes = compute_cost_bytes(payloads)
        with self._stream.lock:
            if refusal := self._find_refusal(cost_bytes):
                raise refusal
            return self._accept_append(payloads, cost_bytes).outcome

    def wait_for_capacity(self, payloads: Sequence[bytes], timeout: float | None = None) -> None:
        """Waits until `payloads` would be accepted or the writer has stopped, or raises TimeoutError."""
        deadline = compute_deadline(timeout)
        while change := self._find_capacity_wait(payloads):
            change.result(compute_timeout(deadline))

    def wait_for_commit(self, timeout: float | None = None) -> None:
        """Waits for all accepted appends. Raises the error of the first that is not committed, or TimeoutError."""
        self._start_commit_wait().result(timeout)

    def replay_records(self, start_sequence: int) -> PageIterator:
        """Reads the records of earlier epochs, from `start_sequence` to `settled_end_sequence`."""
        return self._reader.replay_records(start_sequence, self.settled_end_sequence)

    def verify_ownership(self) -> None:
        """Checks with a majority that no later epoch has claimed the log, or raises FencedError. It is no lease."""
        self._start_verify().result()

    def truncate_log(self, start_sequence: int) -> None:
        """Discards the records below `start_sequence`, which must be committed and not inside a batch."""
        self._start_truncate(start_sequence).result()

    def raise_timestamp(self, min_timestamp_millis: int) -> None:
        """Gives every later append at least this timestamp."""
        self._start_raise_timestamp(min_timestamp_millis).result()

    def delete_log(self) -> None:
        """Waits for the accepted appends and for the log's consumers, deletes the log and closes the writer."""
        self.wait_for_commit()
        with self:
            self._start_delete().result()

    def close(self) -> None:
        """Stops without waiting, so pending appends become unknown. Call `wait_for_commit` first."""
        if self._stop_writer(errors.ClosedError(f"Writer is closed: log={self.log_name}")):
            self._stream.send_command(pb.WriteCommand(writer_id=self._id, close=pb.CloseWriter()))

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _start_commit_wait(self) -> Future[None]:
        def check_outcome(outcome: Future[int]) -> None:
            if error := outcome.exception():
                raise self._first_append_error or error

        return transform_future(self._last_outcome, check_outcome)

    def _start_verify(self) -> Future[None]:
        return self._start_command(pb.WriteCommand(verify_ownership=pb.VerifyOwnership()))

    def _start_truncate(self, start_sequence: int) -> Future[None]:
        return self._start_command(pb.WriteCommand(truncate=pb.TruncateLog(start_sequence=start_sequence)))

    def _start_raise_timestamp(self, millis: int) -> Future[None]:
        return self._start_command(pb.WriteCommand(raise_timestamp=pb.RaiseTimestamp(min_timestamp_millis=millis)))

    def _start_delete(self) -> Future[None]:
        return self._start_command(pb.WriteCommand(delete=pb.DeleteLog()))

    def _start_command(self, command: pb.WriteCommand) -> Future[None]:
        if self._stop_cause is not None:
            raise self._stop_cause.with_traceback(None)
        command.writer_id = self._id

        def get_result(reply: Future[None]) -> None:
            try:
                reply.result()
            except errors.ClosedError as error:
                # The writer's stop preceded this reply, and names the reason.
                raise (self._stop_cause or error) from None

        return transform_future(self._stream.start_request(command), get_result)

    def _offer_append(self, payloads: Sequence[bytes]) -> PendingAppend | Future[None]:
        """Returns the accepted append, or a future after which the caller offers it again."""
        cost_bytes = compute_cost_bytes(payloads)
        with self._stream.lock:
            if self._find_refusal(cost_bytes):
                return self._stream.get_capacity_change()
            return self._accept_append(payloads, cost_bytes)

    def _find_capacity_wait(self, payloads: Sequence[bytes]) -> Future[None] | None:
        cost_bytes = compute_cost_bytes(payloads)
        with self._stream.lock:
            return self._stream.get_capacity_change() if self._find_refusal(cost_bytes) else None

    def _create_not_accepted_error(self, timeout: float | None) -> Exception:
        return errors.AppendNotAcceptedError(
            f"Append was not accepted: log={self.log_name} timeout={timeout}"
            f" is_storage_full={self._storage_failure is not None}. The record may be submitted again."
        )

    def _find_refusal(self, cost_bytes: int) -> Exception | None:
        stream = self._stream
        if self._stop_cause is not None:
            return None
        if self._storage_failure is not None:
            return decode_failure(self._storage_failure)
        if self._pending_bytes + cost_bytes > self._window_bytes:
            return errors.QueueFullError(f"Append queue is full: log={self.log_name} window_bytes={self._window_bytes}")
        # An idle writer is exempt, so that stalled logs cannot starve the others.
        if self._pending and stream.pending_bytes + cost_bytes > stream.max_pending_bytes:
            return errors.QueueFullError(
                f"Append queue is full: log={self.log_name} max_pending_bytes={stream.max_pending_bytes}"
            )
        return None

    def _accept_append(self, payloads: Sequence[bytes], cost_bytes: int) -> PendingAppend:
        if self._stop_cause is not None:
            raise errors.AppendRejectedError(self._stop_cause)
        command = pb.WriteCommand(writer_id=self._id, append=pb.Append(sequence=self._next_sequence, payloads=payloads))
        append = PendingAppend(self._next_sequence, cost_bytes, create_future())
        self._next_sequence += len(payloads)
        self._pending.append(append)
        self._pending_bytes += cost_bytes
        self._stream.pending_bytes += cost_bytes
        self._last_outcome = append.outcome
        self._stream.send_command(command)
        return append

    def _take_appends(self, end_sequence: int) -> list[PendingAppend]:
        appends = []
        while self._pending and self._pending[0].sequence < end_sequence:
            append = self._pending.popleft()
            self._pending_bytes -= append.cost_bytes
            self._stream.pending_bytes -= append.cost_bytes
            appends.append(append)
        return appends

    def _handle_progress(self, progress: pb.WriterProgress) -> None:
        is_storage_full = progress.backpressure.code in (pb.Failure.STORAGE_FULL, pb.Failure.QUOTA_EXCEEDED)
        with self._stream.lock:
            self.committed_end_sequence = progress.committed_end_sequence
            self.last_timestamp_millis = progress.last_timestamp_millis
            self._storage_failure = progress.backpressure if is_storage_full else None
            committed_appends = self._take_appends(progress.committed_end_sequence)
        for append in committed_appends:
            append.outcome.set_result(append.sequence)
        if progress.HasField("stop"):
            self._stop_writer(decode_failure(progress.stop.cause), progress.stop.rejected_start_sequence)

    def _stop_writer(self, cause: Exception, rejected_start_sequence: int | None = None) -> bool:
        """Returns False if it had stopped. Only the gateway can state that a pending append is rejected."""
        with self._stream.lock:
            if self._stop_cause is not None:
                return False
            self._stop_cause = cause
            del self._stream.writers[self._id]
            appends = self._take_appends(self._next_sequence)
        for append in appends:
            error: Exception
            if rejected_start_sequence is not None and append.sequence >= rejected_start_sequence:
                error = errors.AppendRejectedError(cause)
            else:
                error = errors.OutcomeUnknownError(self.log_name, self.epoch, append.sequence, cause)
            self._first_append_error = self._first_append_error or error
            append.outcome.set_exception(error)
        self.termination.set_result(cause)
        self._stream.signal_capacity_change()
        return True


def compute_deadline(timeout: float | None) -> float | None:
    return None if timeout is None else time.monotonic() + timeout


def compute_timeout(deadline: float | None) -> float | None:
    return None if deadline is None else max(0.0, deadline - time.monotonic())
