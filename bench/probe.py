"""A light TCP probe that runs beside the product, from every writer to every node.

Each round sends one small request to one node per zone; the rounds take the nodes in turn. A round's
latency runs from its scheduled time until two zones have answered. It has no TLS and no disk write.
"""

import collections
import contextlib
import math
import select
import socket
import socketserver
import threading
import time

from machine_layout import ZONES, Layout

ROUNDS_PER_SECOND = 100
REQUEST_BYTES = 1024
MAX_PENDING_COUNT = 32
WINDOW_SECONDS = 10
RESPONSE_TIMEOUT_SECONDS = 5

# For each round, the microseconds until each zone answered, or None.
Rounds = list[list[int | None]]


class EchoHandler(socketserver.StreamRequestHandler):
    disable_nagle_algorithm = True

    def handle(self) -> None:
        with contextlib.suppress(ConnectionError):
            while self.rfile.read(REQUEST_BYTES):
                self.wfile.write(b".")


class EchoServer(socketserver.ThreadingTCPServer):
    allow_reuse_address = daemon_threads = True
    request_queue_size = 1024


def start_server(host: str, port: int) -> None:
    server = EchoServer((host, port), EchoHandler)
    threading.Thread(target=server.serve_forever, daemon=True).start()


def measure_rounds(layout: Layout, writer_index: int, start_time: float, duration: int) -> Rounds:
    sockets = [socket.create_connection((node.host, node.probe_port), 30) for node in layout.nodes]
    pending = {connection: collections.deque() for connection in sockets}
    for connection in sockets:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    rounds = [[None] * len(ZONES) for _ in range(duration * ROUNDS_PER_SECOND)]
    first_time = start_time + writer_index / layout.writer_count / ROUNDS_PER_SECOND

    def receive_until(end_time: float) -> None:
        while readable := select.select(sockets, [], [], max(0.0, end_time - time.time()))[0]:
            for connection in readable:
                responses = connection.recv(4096)
                if not responses:
                    sockets.remove(connection)
                for _ in responses:
                    due_time, latencies, zone_index = pending[connection].popleft()
                    latencies[zone_index] = round((time.time() - due_time) * 1e6)

    all_sockets = list(sockets)
    for round_index, latencies in enumerate(rounds):
        due_time = first_time + round_index / ROUNDS_PER_SECOND
        receive_until(due_time)
        first_node_index = (round_index + writer_index) % layout.nodes_per_zone
        for zone_index, connection in enumerate(all_sockets[first_node_index :: layout.nodes_per_zone]):
            # A request to an unreachable node stays unanswered, and must not block the others.
            if len(pending[connection]) < MAX_PENDING_COUNT:
                connection.sendall(bytes(REQUEST_BYTES))
                pending[connection].append((due_time, latencies, zone_index))
    receive_until(time.time() + RESPONSE_TIMEOUT_SECONDS)
    return rounds


def list_quorum_millis(rounds: Rounds, outages: list[list[int]]) -> list[float]:
    """outages holds [zone index, start second, end second]; that zone's answers do not count."""
    result = []
    for round_index, latencies in enumerate(rounds):
        second = round_index // ROUNDS_PER_SECOND
        lost_zones = {zone_index for zone_index, start, end in outages if start <= second < end}
        millis = [
            math.inf if micros is None or zone_index in lost_zones else micros / 1000
            for zone_index, micros in enumerate(latencies)
        ]
        result.append(sorted(millis)[1])
    return result


def compute_percentile(series: list[list[float]], start: int, end: int, fraction: float) -> float:
    """Merges the seconds [start, end) of each writer's list_quorum_millis."""
    interval = slice(start * ROUNDS_PER_SECOND, end * ROUNDS_PER_SECOND)
    values = sorted(value for millis in series for value in millis[interval])
    return values[math.ceil(fraction * len(values)) - 1]


def compute_worst_p99(series: list[list[float]], start: int, end: int) -> float:
    starts = range(start, max(start, end - WINDOW_SECONDS) + 1)
    return max(compute_percentile(series, at, min(at + WINDOW_SECONDS, end), 0.99) for at in starts)
