"""Writers, and the call that carries all writers of a client."""

import time
from collections import OrderedDict, deque
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Future
from functools import partial
from typing import Self

from puffinwal import errors
from puffinwal import gateway_pb2 as pb
from puffinwal._channels import check_not_forked
from puffinwal._futures import ClientFuture, check_may_block, join_futures, run_all, transform_future, validate_timeout
from puffinwal._reader import PageIterator, Reader
from puffinwal._rpc import Connection, decode_failure
from puffinwal._stream import Stream

MAX_BATCH_BYTES = 2 << 20
MAX_BATCH_RECORD_COUNT = 1000
_MAX_NAME_LENGTH = 255
_RECORD_OVERHEAD_BYTES = 128
_MAX_COMMAND_BYTES = 1100
# A request takes no further command at this cost, so it has at most 4,096 commands and less than 4 MiB.
_TARGET_REQUEST_BYTES = 4096 * _RECORD_OVERHEAD_BYTES
# A message costs as much CPU time as ten appends, so both directions limit their rate. See journal/gateway-speed.md.
_RESPONSE_WINDOW = 3
_MAX_REQUEST_INTERVAL_SECONDS = 1e-3
_INTERVAL_PER_PENDING_APPEND_SECONDS = 1e-4
# The gateway reads no append of a call with 4,096 unanswered requests, so further ones wait here.
_MAX_SENT_REQUEST_COUNT = 3000
# This command only causes a request, which raises the limit on responses.
_RAISE_LIMIT = object()


class Append:
    """A validated append. Its writer sets `sequence` when it accepts it."""

    __slots__ = ("cost_bytes", "outcome", "payloads", "sequence", "writer_id")

    def __init__(self, writer_id: int, payloads: Sequence[bytes]) -> None:
        self.writer_id = writer_id
        self.payloads = tuple(payloads)
        self.cost_bytes = compute_cost_bytes(self.payloads)
        self.sequence = -1
        self.outcome: ClientFuture[int] = ClientFuture()


def compute_cost_bytes(payloads: Sequence[bytes]) -> int:
    """Validates an append, and returns its share of the writer's window."""
    payload_bytes = 0
    for payload in payloads:
        if not isinstance(payload, bytes):
            raise TypeError(f"A payload must be bytes: type={type(payload).__name__}")
        payload_bytes += len(payload)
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
        self.pending_count = 0
        self._response_count = 0
        self._response_limit = 0
        self._deferred_requests: deque[pb.WriteCommand] = deque()
        self._is_replaced = False
        super().__init__(connection, "Write")

    def accepts_writers(self) -> bool:
        """The gateway ends a call when its certificate expires, so new writers need one with the renewed files."""
        return self.end_cause is None and self._connection.is_current(self._call)

    def end_when_unused(self) -> None:
        """The caller opens no further writer on this stream."""
        self._is_replaced = True
        self._end_if_unused()

    def _end_if_unused(self) -> None:
        with self.lock:
            if self._is_replaced and not self.writers and not self._pending_replies:
                self.send_command(None)

    def start_open(self, log_name: str, fencing_token: int | None) -> Future["Writer"]:
        def add_writer(reply: pb.WriteReply) -> Writer:
            writer = Writer(self, Reader(self._connection, log_name), reply.opened)
            with self.lock:
                self.writers[reply.opened.writer_id] = writer
            return writer

        # The gateway validates the name, but a request beyond its size limit would stop every writer.
        if len(log_name) > _MAX_NAME_LENGTH:
            raise ValueError(f"A log name has at most {_MAX_NAME_LENGTH} bytes: length={len(log_name)}")
        request = pb.OpenWriter(log_name=log_name, fencing_token=fencing_token)
        return self.start_request(pb.WriteCommand(open=request), add_writer)

    def _send_request(self, command: pb.WriteCommand) -> None:
        if command.HasField("raise_timestamp"):  # Appends wait for it, and the gateway answers it at once.
            self.send_command(command)
        else:
            self._deferred_requests.append(command)
            self._send_deferred_requests()

    def _send_deferred_requests(self) -> None:
        deferred = self._deferred_requests
        while deferred and len(self._pending_replies) - len(deferred) < _MAX_SENT_REQUEST_COUNT:
            self.send_command(deferred.popleft())

    def _iterate_requests(self) -> Iterator[pb.WriteRequest]:
        commands = self._commands
        while (command := commands.get()) is not None:
            # Few pending appends come from callers that wait for them, so a delay would gain nothing.
            interval = min(_MAX_REQUEST_INTERVAL_SECONDS, self.pending_count * _INTERVAL_PER_PENDING_APPEND_SECONDS)
            next_request_time = time.monotonic() + interval
            self._response_limit = self._response_count + _RESPONSE_WINDOW
            request = pb.WriteRequest(response_limit=self._response_limit)
            request_bytes = 0
            while command is not None:
                if isinstance(command, Append):
                    # A message that is built in place costs a third of one that is copied.
                    message = request.commands.add()
                    message.writer_id = command.writer_id
                    append = message.append
                    append.sequence = command.sequence
                    append.payloads.extend(command.payloads)
                    command.payloads = ()
                    request_bytes += command.cost_bytes
                elif command is not _RAISE_LIMIT:
                    request.commands.append(command)
                    request_bytes += _MAX_COMMAND_BYTES
                if request_bytes >= _TARGET_REQUEST_BYTES or commands.empty():
                    break
                command = commands.get()
            if command is None:  # The call has ended, or has no writer left.
                return
            yield request
            if request_bytes < _TARGET_REQUEST_BYTES and (delay := next_request_time - time.monotonic()) > 0:
                time.sleep(delay)

    def _handle_response(self, response: pb.WriteResponse) -> None:
        self._response_count += 1
        if self._response_count >= self._response_limit:
            self.send_command(_RAISE_LIMIT)
        for reply in response.replies:
            self._handle_reply(reply)
        committed_appends: list[Append] = []
        # A lock per writer's progress would make this thread and an appending one switch at each record.
        with self.lock:
            self._send_deferred_requests()
            signals = [
                (writer, progress)
                for progress in response.progress
                if (writer := self.writers.get(progress.writer_id))
                and writer._apply_progress(progress, committed_appends)
            ]
        for append in committed_appends:
            append.outcome.set_result(append.sequence)
        for writer, progress in signals:
            if progress.HasField("stop"):
                writer._stop_writer(decode_failure(progress.stop.cause), progress.stop.rejected_start_sequence)
            writer._signal_capacity_change()
        if self._is_replaced:
            self._end_if_unused()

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
        self.termination: ClientFuture[Exception] = ClientFuture()
        """Completes with the reason why the writer has stopped."""
        self._stream = stream
        self._reader = reader
        self._id = opened.writer_id
        self._window_bytes = opened.window_bytes
        self._next_sequence = opened.settled_end_sequence
        self._pending: deque[Append] = deque()
        self._waiting: OrderedDict[Append, None] = OrderedDict()
        self._capacity_change: ClientFuture[None] | None = None
        self._pending_bytes = 0
        self._last_outcome: Future[int] = ClientFuture()
        self._last_outcome.set_result(-1)
        self._storage_failure: pb.Failure | None = None
        self._stop_cause: Exception | None = None
        self._first_append_error: Exception | None = None

    def append_record(self, payload: bytes, timeout: float | None = None) -> int:
        """Like `append_batch`, for one record."""
        return self.append_batch((payload,), timeout)

    def append_batch(self, payloads: Sequence[bytes], timeout: float | None = None) -> int:
        """Waits for capacity and then for the commit of an atomic batch, and returns its first sequence.

        Waiting batches are accepted in order. After `timeout` seconds it raises AppendNotAcceptedError or
        AppendPendingError.
        """
        # An error after the acceptance would make the caller resubmit.
        check_may_block()
        timeout = validate_timeout(timeout)
        append = self._offer_append(payloads)
        try:
            return append.outcome.result(timeout)
        except TimeoutError:
            raise self._create_timeout_error(append, timeout) from None
        except BaseException:
            self._withdraw_append(append)
            raise

    def submit_record(self, payload: bytes) -> Future[int]:
        """Like `submit_batch`, for one record."""
        return self.submit_batch((payload,))

    def submit_batch(self, payloads: Sequence[bytes]) -> Future[int]:
        """Accepts an atomic batch without blocking, and returns the future of its outcome.

        Raises BackpressureError if it has no capacity, and AppendRejectedError if the writer has stopped.
        """
        append = Append(self._id, payloads)
        with self._stream.lock:
            self._check_running()
            if refusal := self._find_refusal(append.cost_bytes):
                raise refusal
            self._accept_append(append)
        return append.outcome

    def wait_for_capacity(self, payloads: Sequence[bytes], timeout: float | None = None) -> None:
        """Waits until `payloads` would be accepted or the writer has stopped, or raises TimeoutError."""
        deadline = None if timeout is None else time.monotonic() + timeout
        while change := self._find_capacity_wait(payloads):
            change.result(None if deadline is None else deadline - time.monotonic())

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
        """Waits for the accepted appends and for the log's consumers, deletes the log and closes the writer.

        Appends that the nodes keep refusing for lack of space fail, so that a full log can be deleted.
        """
        self._start_delete().result()

    def close(self) -> None:
        """Stops without waiting, so pending appends become unknown. Call `wait_for_commit` first."""
        was_running = self._stop_cause is None
        try:
            self._stop_writer(errors.ClosedError(f"Writer is closed: log={self.log_name}"))
        finally:
            if was_running:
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
        reply = self._start_command(pb.WriteCommand(delete=pb.DeleteLog()))
        # The gateway always stops the writer, and only that states the outcomes of the last appends.
        stop = transform_future(self.termination, lambda _: None)
        return join_futures([stop, reply])

    def _start_command(self, command: pb.WriteCommand) -> Future[None]:
        check_not_forked()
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

    def _offer_append(self, payloads: Sequence[bytes]) -> Append:
        """Returns an append that is accepted, or waits for that until it is withdrawn."""
        append = Append(self._id, payloads)
        with self._stream.lock:
            self._check_running()
            self._waiting[append] = None
            self._accept_waiting_appends()
        return append

    def _withdraw_append(self, append: Append) -> bool:
        """Returns False if it was accepted."""
        with self._stream.lock:
            self._waiting.pop(append, None)
            self._accept_waiting_appends()
            return append.sequence < 0

    def _create_timeout_error(self, append: Append, timeout: float | None) -> Exception:
        if not self._withdraw_append(append):
            return errors.AppendPendingError(self.log_name, self.epoch, append.sequence, append.outcome)
        return errors.AppendNotAcceptedError(
            f"Append was not accepted: log={self.log_name} timeout={timeout}"
            f" is_storage_full={self._storage_failure is not None}. The record may be submitted again."
        )

    def _find_capacity_wait(self, payloads: Sequence[bytes]) -> ClientFuture[None] | None:
        """Returns a future of this writer's next progress, unless `payloads` need not wait."""
        cost_bytes = compute_cost_bytes(payloads)
        with self._stream.lock:
            if self._stop_cause is not None or not self._find_refusal(cost_bytes):
                return None
            self._capacity_change = self._capacity_change or ClientFuture()
            return self._capacity_change

    def _signal_capacity_change(self) -> None:
        with self._stream.lock:
            change, self._capacity_change = self._capacity_change, None
        if change is not None:
            change.set_result(None)

    def _check_running(self) -> None:
        check_not_forked()
        if self._stop_cause is not None:
            raise errors.AppendRejectedError(self._stop_cause)

    def _find_refusal(self, cost_bytes: int) -> Exception | None:
        """Every refusal can end with this writer's own progress."""
        stream = self._stream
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

    def _accept_waiting_appends(self) -> None:
        while self._waiting and not self._find_refusal((append := next(iter(self._waiting))).cost_bytes):
            self._accept_append(append)

    def _accept_append(self, append: Append) -> None:
        stream = self._stream
        end_sequence = self._next_sequence + len(append.payloads)
        # CPython runs a signal handler only at a call or a loop. None precedes the end of `put`, so that an exception
        # such as KeyboardInterrupt leaves no append that is accepted but never sent.
        if self._stop_cause is not None:  # A signal handler has closed the writer.
            raise errors.AppendRejectedError(self._stop_cause)
        if append in self._waiting:
            del self._waiting[append]
        append.sequence = self._next_sequence
        self._next_sequence = end_sequence
        self._pending += (append,)
        self._pending_bytes += append.cost_bytes
        stream.pending_bytes += append.cost_bytes
        stream.pending_count += 1
        self._last_outcome = append.outcome
        stream._commands.put(append)

    def _take_appends(self, end_sequence: int) -> list[Append]:
        appends = []
        while self._pending and self._pending[0].sequence < end_sequence:
            append = self._pending.popleft()
            self._pending_bytes -= append.cost_bytes
            self._stream.pending_bytes -= append.cost_bytes
            self._stream.pending_count -= 1
            appends.append(append)
        return appends

    def _apply_progress(self, progress: pb.WriterProgress, committed_appends: list[Append]) -> bool:
        """The caller holds the lock. Returns True if the writer has stopped, or somebody waits for its capacity."""
        is_storage_full = progress.HasField("backpressure") and progress.backpressure.code != pb.Failure.QUEUE_FULL
        self.committed_end_sequence = progress.committed_end_sequence
        self.last_timestamp_millis = progress.last_timestamp_millis
        self._storage_failure = progress.backpressure if is_storage_full else None
        committed_appends += self._take_appends(self.committed_end_sequence)
        if progress.HasField("stop"):
            return True
        if self._waiting:
            self._accept_waiting_appends()
        return self._capacity_change is not None

    def _stop_writer(self, cause: Exception, rejected_start_sequence: int | None = None) -> None:
        """Does nothing if it has stopped. Only the gateway can state that a pending append is rejected."""
        with self._stream.lock:
            if self._stop_cause is not None:
                return
            self._stop_cause = cause
            del self._stream.writers[self._id]
            appends = self._take_appends(self._next_sequence)
            waiting_appends, self._waiting = self._waiting, OrderedDict()
        completions: list[Callable[[], object]] = []
        for append in appends:
            error: Exception
            if rejected_start_sequence is not None and append.sequence >= rejected_start_sequence:
                error = errors.AppendRejectedError(cause)
            else:
                error = errors.OutcomeUnknownError(self.log_name, self.epoch, append.sequence, cause)
            self._first_append_error = self._first_append_error or error
            completions.append(partial(append.outcome.set_exception, error))
        for append in waiting_appends:
            completions.append(partial(append.outcome.set_exception, errors.AppendRejectedError(cause)))
        run_all([*completions, partial(self.termination.set_result, cause), self._signal_capacity_change])
