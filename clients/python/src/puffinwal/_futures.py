"""The client's futures, and their conversion for asyncio."""

import _thread
import asyncio
import logging
import math
import threading
from collections.abc import Callable, Generator, Iterable
from concurrent.futures import Future
from contextlib import suppress
from contextvars import Context
from functools import partial
from typing import Any, Self, TypeVar

T = TypeVar("T")
R = TypeVar("R")

_logger = logging.getLogger("puffinwal")
_lock = threading.Lock()
_completions_by_loop: dict[asyncio.AbstractEventLoop, list[tuple[asyncio.Future[Any], Future[Any]]]] = {}


class ResponseThread(threading.Thread):
    """Handles a stream's responses, and so completes its futures."""


class _Condition(_thread.RLock):  # type: ignore[misc]
    """What a Future uses of `threading.Condition`, which has nine objects and was the largest cost of an append."""

    _waiters: tuple[_thread.LockType, ...] = ()

    def wait(self, timeout: float | None) -> None:
        waiter = _thread.allocate_lock()
        waiter.acquire()
        self._waiters += (waiter,)
        self.release()
        try:
            waiter.acquire(timeout=-1 if timeout is None else max(0.0, timeout))
        finally:
            self.acquire()
            self._waiters = tuple(other for other in self._waiters if other is not waiter)

    def notify_all(self) -> None:
        """A future calls it once."""
        for waiter in self._waiters:
            waiter.release()


class ClientFuture(Future[T]):
    """Can be awaited. It cannot be cancelled, because its operation would continue."""

    def __init__(self) -> None:
        """Sets the fields of `Future.__init__`, for a running future."""
        self._condition = _Condition()  # type: ignore[assignment]
        self._state = "RUNNING"
        self._result = None
        self._exception = None
        self._waiters = []
        self._done_callbacks: list[Callable[[Future[T]], object]] = []

    def result(self, timeout: float | None = None) -> T:
        if isinstance(threading.current_thread(), ResponseThread) and not self.done():
            check_may_block()
        return super().result(validate_timeout(timeout))

    def exception(self, timeout: float | None = None) -> BaseException | None:
        if isinstance(threading.current_thread(), ResponseThread) and not self.done():
            check_may_block()
        return super().exception(validate_timeout(timeout))

    def __await__(self) -> Generator[Any, None, T]:
        return wrap_future(self).__await__()

    def remove_done_callback(self, callback: Callable[[Future[T]], object]) -> None:
        with self._condition, suppress(ValueError):
            if not self.done():
                self._done_callbacks.remove(callback)

    def _invoke_callbacks(self) -> None:
        """Replaces the loop of `Future`, which a callback's SystemExit or CancelledError would leave."""
        if self._done_callbacks:
            run_all(self._done_callbacks, self)


class ObserverFuture(asyncio.Future[T]):
    """Mirrors a `source` that may stay pending for long, and which references it only while somebody waits for it."""

    def __init__(self, source: ClientFuture[T]) -> None:
        super().__init__()
        self._source = source
        self._callback_count = 0
        self._copy_source()

    def done(self) -> bool:
        self._copy_source()
        return super().done()

    def result(self) -> T:
        self._copy_source()
        return super().result()

    def exception(self) -> BaseException | None:
        self._copy_source()
        return super().exception()

    def add_done_callback(self, callback: Callable[[Self], object], /, *, context: Context | None = None) -> None:
        super().add_done_callback(callback, context=context)
        self._callback_count += 1
        if self._callback_count == 1:
            self._source.add_done_callback(self._handle_completion)

    def remove_done_callback(self, callback: Callable[[Self], object], /) -> int:
        removed_count = super().remove_done_callback(callback)
        self._callback_count -= removed_count
        if self._callback_count == 0:
            self._source.remove_done_callback(self._handle_completion)
        return removed_count

    def cancel(self, msg: Any = None) -> bool:
        self._source.remove_done_callback(self._handle_completion)
        return super().cancel(msg)

    def _handle_completion(self, source: Future[T]) -> None:
        _queue_completion(self, source)

    def _copy_source(self) -> None:
        if not super().done() and self._source.done():
            _copy_outcome(self, self._source)


def run_all(callbacks: Iterable[Callable[..., object]], *arguments: object) -> None:
    """Runs every callback, whatever the earlier ones raise.

    On the main thread it then raises the first SystemExit, KeyboardInterrupt or similar error. Any other thread may
    be the client's or gRPC's, whose end would stop all outcomes, so there it only logs them.
    """
    first_error: BaseException | None = None
    for callback in callbacks:
        try:
            callback(*arguments)
        except BaseException as error:
            if isinstance(error, Exception) or threading.current_thread() is not threading.main_thread():
                _logger.exception("A future's callback has failed: callback=%r", callback)
            elif first_error is None:
                first_error = error
    if first_error is not None:
        raise first_error


def check_may_block() -> None:
    if isinstance(threading.current_thread(), ResponseThread):
        raise RuntimeError("A future's callback must not wait for the client, because that would stop all outcomes")


def validate_timeout(timeout: float | None) -> float | None:
    """Returns None for a timeout that is too long for a lock, such as infinity."""
    if timeout is not None and math.isnan(timeout):
        raise ValueError(f"timeout must be a number of seconds or None: value={timeout}")
    return None if timeout is None or timeout >= threading.TIMEOUT_MAX / 2 else float(timeout)


def transform_future(source: Future[T], get_result: Callable[[Future[T]], R]) -> Future[R]:
    """Returns a future of what `get_result` returns or raises once `source` is done."""
    target: Future[R] = ClientFuture()

    def complete_target(done: Future[T]) -> None:
        try:
            result = get_result(done)
        except Exception as error:
            target.set_exception(error)
        else:
            target.set_result(result)

    source.add_done_callback(complete_target)
    return target


def join_futures(futures: list[Future[None]]) -> Future[None]:
    """Returns a future that completes when all of `futures` have, or fails like the first that fails."""
    joined: Future[None] = ClientFuture()
    remaining = iter(futures)

    def wait_for_next(done: Future[None] | None) -> None:
        if done is not None and (error := done.exception()):
            joined.set_exception(error)
        elif future := next(remaining, None):
            future.add_done_callback(wait_for_next)
        else:
            joined.set_result(None)

    wait_for_next(None)
    return joined


def wrap_future(source: Future[T], loop: asyncio.AbstractEventLoop | None = None) -> asyncio.Future[T]:
    """Like `asyncio.wrap_future`, but completions share a wake-up of the loop, and `source` is never cancelled."""
    target = (loop or asyncio.get_running_loop()).create_future()
    source.add_done_callback(partial(_queue_completion, target))
    return target


def _queue_completion(target: asyncio.Future[Any], source: Future[Any]) -> None:
    loop = target.get_loop()
    with _lock:
        completions = _completions_by_loop.setdefault(loop, [])
        completions.append((target, source))
        if len(completions) > 1:
            return
    try:
        loop.call_soon_threadsafe(_run_completions, loop)
    except RuntimeError:  # The loop is closed.
        with _lock:
            del _completions_by_loop[loop]


def _run_completions(loop: asyncio.AbstractEventLoop) -> None:
    with _lock:
        completions = _completions_by_loop.pop(loop)
    for target, source in completions:
        if not target.done():
            _copy_outcome(target, source)


def _copy_outcome(target: asyncio.Future[T], source: Future[T]) -> None:
    if error := source.exception():
        target.set_exception(error)
    else:
        target.set_result(source.result())
