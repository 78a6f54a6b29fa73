"""The client's futures, and their conversion for asyncio."""

import _thread
import asyncio
import math
import threading
from collections.abc import Callable, Generator
from concurrent.futures import Future
from functools import partial
from typing import Any, TypeVar

T = TypeVar("T")
R = TypeVar("R")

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
        if target.done():
            continue
        if error := source.exception():
            target.set_exception(error)
        else:
            target.set_result(source.result())
