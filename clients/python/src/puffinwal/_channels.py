"""The gRPC channels of a client: their certificates and their end at a silent gateway."""

import atexit
import os
import ssl
import threading
import weakref
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from queue import Empty, SimpleQueue
from typing import Any, NamedTuple

import grpc

from puffinwal._futures import run_all
from puffinwal.errors import ClosedError

_CHANNEL_OPTIONS = [
    ("grpc.enable_retries", 0),
    ("grpc.enable_http_proxy", 0),
    ("grpc.use_local_subchannel_pool", 1),
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 1000),
    # These watch every connection, also that of a stopping gateway, which no health call reaches.
    ("grpc.keepalive_time_ms", 10_000),
    ("grpc.keepalive_timeout_ms", 10_000),
    ("grpc.http2.ping_timeout_ms", 10_000),
    ("grpc.http2.max_pings_without_data", 0),
    # With probes, gRPC enlarges the window of every read, and buffers whole logs that nobody has asked for yet.
    ("grpc.http2.bdp_probe", 0),
    ("grpc.http2.lookahead_bytes", 1 << 20),
]

# gRPC's own pings time out only after their write, which a full socket never finishes. The monitor counts its ticks
# instead of the time, because a pause of this process says nothing about the gateway.
_TICK_SECONDS = 2
_MAX_SILENT_TICK_COUNT = 9

_open_channel_sets: weakref.WeakSet["ChannelSet"] = weakref.WeakSet()
_was_forked_with_open_channel = False


class TlsFiles(NamedTuple):
    """The PEM files for mutual TLS with a gateway."""

    certificate_file: str | Path
    private_key_file: str | Path
    authority_file: str | Path


class _CallEntry(NamedTuple):
    channel: grpc.Channel
    handle_abort: Callable[[], object]


class ChannelSet:
    """The channel for new calls, and those with earlier certificates that still have a call. Thread-safe."""

    def __init__(self, address: str, tls_files: TlsFiles | None) -> None:
        check_not_forked()
        self.is_closed = False
        self._address = address
        self._tls_files = tls_files
        self._tls_contents = () if tls_files is None else _read_files(tls_files)
        self._channel = self._create_channel()
        # A destructor may close the client on a thread that holds the lock.
        self._lock = threading.RLock()
        self._entry_by_call: weakref.WeakKeyDictionary[Any, _CallEntry] = weakref.WeakKeyDictionary()
        self._probe_by_channel: dict[grpc.Channel, tuple[grpc.Future, int]] = {}
        self._final_channels: SimpleQueue[set[grpc.Channel]] = SimpleQueue()
        self._replaced_channels: set[grpc.Channel] = set()
        self._retained_objects: list[object] = []
        arguments = (weakref.WeakMethod(self._probe_channels), self._final_channels, self._retained_objects)
        self._monitor = threading.Thread(target=_run_monitor, args=arguments, name="puffinwal-monitor", daemon=True)
        self._monitor.start()
        _open_channel_sets.add(self)

    def start_call(self, start: Callable[[grpc.Channel], Any], handle_abort: Callable[[], object]) -> Any:
        """Returns `start(channel)`. `handle_abort` runs if this object cancels that call, whose end gRPC may delay."""
        with self._lock:
            self.check_open()
            self._reload_files()
            call = start(self._channel)
            self._entry_by_call[call] = _CallEntry(self._channel, handle_abort)
            return call

    def is_current(self, call: object) -> bool:
        """Returns False if a new call would use another channel, as after a renewal of the TLS files."""
        with self._lock:
            self.check_open()
            self._reload_files()
            return self._entry_by_call[call].channel is self._channel

    def check_open(self) -> None:
        check_not_forked()
        if self.is_closed:
            raise ClosedError("Client is closed")

    def close(self) -> None:
        # In a forked process, the threads that would end the calls do not exist.
        if _was_forked_with_open_channel:
            return
        with self._lock:
            if self.is_closed:
                return
            self.is_closed = True
            calls = list(self._entry_by_call.items())
        _open_channel_sets.discard(self)
        try:
            _abort_calls(calls)
        finally:
            self._final_channels.put({self._channel, *self._replaced_channels})
        # A channel closes only after its pending write, which a silent gateway may never read.
        if threading.current_thread() is not self._monitor:
            self._monitor.join(_TICK_SECONDS)

    def retain_calls(self) -> None:
        """Keeps the calls usable, and their destructors from running, until the process has ended."""
        with self._lock:
            self._retained_objects += [self, *self._entry_by_call]

    def _replace_channel(self) -> None:
        self._replaced_channels.add(self._channel)
        self._channel = self._create_channel()

    def _create_channel(self) -> grpc.Channel:
        if not self._tls_contents:
            return grpc.insecure_channel(self._address, _CHANNEL_OPTIONS)
        certificate, private_key, authority = self._tls_contents
        credentials = grpc.ssl_channel_credentials(authority, private_key, certificate)
        return grpc.secure_channel(self._address, credentials, _CHANNEL_OPTIONS)

    def _reload_files(self) -> None:
        if self._tls_files is not None:
            with suppress(OSError):  # The files are being replaced, so the previous ones stay in use.
                if (contents := _read_files(self._tls_files)) != self._tls_contents:
                    _validate_files(self._tls_files)
                    self._tls_contents = contents
                    self._replace_channel()

    def _probe_channels(self) -> None:
        """Ends the calls of each channel whose health call has no answer. A failure is an answer too."""
        with self._lock:
            calls = [(call, entry) for call, entry in self._entry_by_call.items() if not call.done()]
            previous_probes, self._probe_by_channel = self._probe_by_channel, {}
            silent_channels = set()
            used_channels = {entry.channel for _, entry in calls}
            for channel in used_channels:
                probe, tick_count = previous_probes.get(channel, (None, 0))
                if probe is None or probe.done():
                    check_health: Any = channel.unary_unary("/grpc.health.v1.Health/Check")
                    self._probe_by_channel[channel] = (check_health.future(b""), 1)
                elif tick_count < _MAX_SILENT_TICK_COUNT:
                    self._probe_by_channel[channel] = (probe, tick_count + 1)
                else:
                    silent_channels.add(channel)
            if self._channel in silent_channels and not self.is_closed:
                self._replace_channel()
            ended_channels = self._replaced_channels - (used_channels - silent_channels)
            self._replaced_channels -= ended_channels
        _abort_calls([(call, entry) for call, entry in calls if entry.channel in silent_channels])
        for channel in ended_channels:
            threading.Thread(target=channel.close, name="puffinwal-close", daemon=True).start()


def _run_monitor(
    probe_channels: weakref.WeakMethod[Callable[[], None]],
    final_channels: SimpleQueue[set[grpc.Channel]],
    _retained_objects: list[object],
) -> None:
    """Runs until its ChannelSet is closed or unreachable. Finalization frees nothing that its frame references."""
    while True:
        try:
            channels = final_channels.get(timeout=_TICK_SECONDS)
        except Empty:
            if (probe := probe_channels()) is None:
                return
            probe()
            del probe
        else:
            run_all(channel.close for channel in channels)
            return


def _abort_calls(calls: list[tuple[Any, _CallEntry]]) -> None:
    # A callback may block, so no call's cancellation waits for one.
    run_all([*(call.cancel for call, _ in calls), *(entry.handle_abort for _, entry in calls)])


def check_not_forked() -> None:
    if _was_forked_with_open_channel:
        raise RuntimeError(
            "This process was forked while a Client was open, after which gRPC answers no call. Create clients only"
            " after the fork, or use the start method 'spawn' of multiprocessing."
        )


def _read_files(tls_files: TlsFiles) -> tuple[bytes, ...]:
    return tuple(Path(file).read_bytes() for file in tls_files)


def _validate_files(tls_files: TlsFiles) -> None:
    """Raises OSError if a file is incomplete, or the key belongs to another certificate."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.load_cert_chain(tls_files.certificate_file, tls_files.private_key_file, password=b"")
    context.load_verify_locations(tls_files.authority_file)


def _handle_fork() -> None:
    global _was_forked_with_open_channel
    _was_forked_with_open_channel = _was_forked_with_open_channel or len(_open_channel_sets) > 0
    _open_channel_sets.clear()


@atexit.register
def _retain_calls() -> None:
    """Finalization stops the daemon threads, after which the destructor of a call can wait for their locks.

    Closing the clients instead would break the exit handlers that run later, such as that of `logging`.
    """
    for channel_set in list(_open_channel_sets):
        channel_set.retain_calls()


os.register_at_fork(after_in_child=_handle_fork)
