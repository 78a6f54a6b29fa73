"""Completes asyncio futures from the client's threads."""

import asyncio
import threading
from concurrent.futures import Future
from functools import partial
from typing import Any, TypeVar

T = TypeVar("T")

_lock = threading.Lock()
_completions_by_loop: dict[asyncio.AbstractEventLoop, list[tuple[asyncio.Future[Any], Future[Any]]]] = {}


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
