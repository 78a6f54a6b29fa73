"""A bidirectional call whose requests are answered by id."""

import itertools
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import Future
from queue import SimpleQueue
from typing import Any

import grpc

from puffinwal import gateway_pb2 as pb
from puffinwal._futures import ClientFuture, ResponseThread
from puffinwal._rpc import Connection, decode_failure
from puffinwal.errors import ClosedError

Command = pb.WriteCommand | pb.ConsumeRequest
Reply = pb.WriteReply | pb.ConsumeResponse


class Stream:
    """Thread-safe. gRPC sends the requests on one thread, and another one handles the responses."""

    def __init__(self, connection: Connection, method_name: str) -> None:
        # A signal handler may close a writer on a thread that holds it.
        self.lock = threading.RLock()
        self.termination: Future[None] = ClientFuture()
        self.end_cause: Exception | None = None
        self._connection = connection
        # None half-closes the call. The writers' windows bound the appends in it.
        self._commands: SimpleQueue[Any] = SimpleQueue()
        self._request_ids = itertools.count(1)
        self._pending_replies: dict[int, tuple[Future[Any], Callable[[Any], Any]]] = {}
        self._call = connection.start_call(method_name, self._iterate_requests())
        ResponseThread(target=self._receive_responses, name=f"puffinwal-{method_name}", daemon=True).start()

    def send_command(self, command: object) -> None:
        self._commands.put(command)

    def start_request(self, command: Command, decode: Callable[[Any], Any] = lambda _: None) -> Future[Any]:
        """Returns a future of `decode(reply)`, which runs before any later response is handled."""
        future: Future[Any] = ClientFuture()
        with self.lock:
            if self.end_cause is None:
                command.request_id = next(self._request_ids)
                self._pending_replies[command.request_id] = (future, decode)
                self._send_request(command)
                return future
        future.set_exception(self.end_cause)
        return future

    def _send_request(self, command: Any) -> None:
        """The caller holds the lock."""
        self.send_command(command)

    def _iterate_requests(self) -> Iterator[Any]:
        return iter(self._commands.get, None)

    def _handle_response(self, response: Any) -> None:
        self._handle_reply(response)

    def _handle_end(self, cause: Exception) -> None:
        """Runs once, after the last response."""

    def _handle_reply(self, reply: Reply) -> None:
        with self.lock:
            future, decode = self._pending_replies[reply.request_id]
        if reply.HasField("failure"):
            future.set_exception(decode_failure(reply.failure))
        else:
            future.set_result(decode(reply))
        with self.lock:
            del self._pending_replies[reply.request_id]

    def _receive_responses(self) -> None:
        cause: Exception = ClosedError("The call to the gateway has ended")
        try:
            for response in self._call:
                self._handle_response(response)
        except grpc.RpcError as error:
            cause = self._connection.decode_status(error)
        finally:
            with self.lock:
                self.end_cause = cause
            self._call.cancel()
            self.send_command(None)
            self._handle_end(cause)
            for future, _ in self._pending_replies.values():
                if not future.done():
                    future.set_exception(cause)
            self.termination.set_result(None)
