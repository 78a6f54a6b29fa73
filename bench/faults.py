"""The faults of all benchmark scripts, and their schedule.

A fault is an action and a target. `puffin verify faults` joins the same two in one name: KILL_ZONE
is kill:a here, and STOP_NODE is stop:a1.
"""

import argparse
import math
import random
import re
import signal
import subprocess
import threading
import time
from collections.abc import Iterable
from dataclasses import dataclass, replace
from pathlib import Path

import connections
import links

SIGNALS = {"pause": signal.SIGSTOP, "kill": signal.SIGKILL, "stop": signal.SIGTERM}
IO_KINDS = ("slow-disk", "slow-node", "slow-path", "narrow-path", "slow-sockets")
KINDS = (*SIGNALS, *IO_KINDS, "narrow-node", "starve", "add", "replace", "storm", "external")
SERVER_IO_SETTINGS = {"slow-disk": "50000 0 0 0 0 0", "slow-sockets": "0 0 0 0 0 150"}
NARROW_NODE_LOAD_SHARE = 0.8
SECONDS_PATTERN = r"\d+(?:\.\d+)?"
# Only a script that sees all nodes can select one by its state.
DYNAMIC_TARGET_PATTERN = r"busiest-[abc]|controller"
FAULT_PATTERN = (
    rf"([a-z-]+):([abc]\d*|zookeeper-[abc]|{DYNAMIC_TARGET_PATTERN})"
    rf"@({SECONDS_PATTERN})(?:\+({SECONDS_PATTERN}))?"
)
HELP = (
    "KIND:TARGET@START[+DURATION], in seconds of the measured interval, such as pause:a@20+30. "
    f"KIND is one of {', '.join(KINDS)}. TARGET is a zone (a), a node (a1), zookeeper-a, "
    "busiest-a or controller. Without DURATION, the fault does not end. Repeatable"
)


class Processes:
    """The servers and writers on this machine. By default there are none."""

    def resolve_target(self, target: str) -> str:
        """Returns the node that a dynamic target stands for now, and any other target itself."""
        return target

    def list_pids(self, target: str) -> list[int]:
        return []

    def list_ports(self, target: str) -> list[int]:
        """Returns the ports of the target's nodes, on any machine."""
        return []

    def list_writer_pids(self, is_single_path: bool) -> set[int]:
        """With is_single_path, only one machine returns its writers."""
        return set()

    def read_appended_bytes(self, node_id: str) -> float:
        """Returns the bytes that the node has received from writers."""
        raise NotImplementedError

    def send_signal(self, target: str, signal_number: int) -> None:
        pass

    def restart_servers(self, target: str) -> None:
        """Waits until the target's processes have exited, then starts them."""

    def replace_servers(self, target: str) -> None:
        """For each of the target's nodes, adds a new one and decommissions the old one."""

    def start_connection_storm(self, target: str, end_time: float) -> None:
        """Keeps thousands of reconnecting connections to the target's first node until end_time."""

    def observe_failure(self, target: str) -> None:
        """Called when a fault starts that lasts long enough for a substitution."""


@dataclass(frozen=True)
class Fault:
    kind: str
    target: str
    start_second: float
    end_second: float

    @property
    def is_long(self) -> bool:
        return self.end_second - self.start_second >= 2


def parse_fault(text: str) -> Fault:
    # "restart" is the documented name of a stop that ends.
    match = re.fullmatch(FAULT_PATTERN, re.sub(r"^restart:", "stop:", text))
    if not match or match[1] not in KINDS:
        raise argparse.ArgumentTypeError(f"'{text}' is not {HELP}")
    start_second = float(match[3])
    return Fault(match[1], match[2], start_second, start_second + float(match[4] or math.inf))


def validate_faults(
    parser: argparse.ArgumentParser,
    faults: Iterable[Fault],
    nodes_per_zone: int,
    is_one_machine: bool = False,
) -> None:
    for fault in faults:
        node_number = re.fullmatch(r"[abc](\d+)", fault.target)
        if node_number and not 1 <= int(node_number[1]) <= nodes_per_zone:
            parser.error(f"--fault names node {fault.target}; a zone has {nodes_per_zone} nodes")
        is_endless = math.isinf(fault.end_second)
        if is_endless and fault.kind in ("stop", "starve", "storm"):
            parser.error(f"--fault {fault.kind} needs a duration")
        is_dynamic = re.fullmatch(DYNAMIC_TARGET_PATTERN, fault.target)
        if not is_one_machine and (is_dynamic or is_endless or fault.kind in ("replace", "storm", "narrow-node")):
            parser.error("on several machines, --fault needs a fixed target and a duration, "
                         "and cannot be replace, storm or narrow-node")
        if fault.kind == "narrow-node" and not (node_number or is_dynamic):
            parser.error(f"--fault narrow-node has the target {fault.target}; expected a node")
        if is_one_machine and fault.kind == "add":
            parser.error("--fault add needs bench/run-machine")


def list_phase_starts(faults: Iterable[Fault]) -> list[int]:
    """Returns the seconds at which a long fault starts or ends."""
    seconds = [(fault.start_second, fault.end_second) for fault in faults if fault.is_long]
    return sorted({int(second) for pair in seconds for second in pair if math.isfinite(second)})


def list_zone_outages(faults: Iterable[Fault]) -> list[list[int]]:
    """Returns [zone index, start second, end second] for each fault that stops a whole zone."""
    return [
        ["abc".index(fault.target), int(fault.start_second), int(fault.end_second)]
        for fault in faults
        if len(fault.target) == 1 and fault.kind in (*SIGNALS, "external")
    ]


def create_environment(faults: Iterable[Fault], directory: Path) -> dict[str, str]:
    """Returns the variables that servers and writers need. An I/O fault needs a C compiler."""
    has_io_fault = any(fault.kind in IO_KINDS for fault in faults)
    return build_io_fault_library(directory) if has_io_fault else {}


def build_io_fault_library(directory: Path) -> dict[str, str]:
    library, source = directory / "io-faults.so", Path(__file__).with_name("io-faults.c")
    subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", library, source, "-ldl"], check=True)
    return {"LD_PRELOAD": str(library), "IO_FAULT_DIRECTORY": str(directory)}


def sleep_until(epoch_seconds: float) -> None:
    time.sleep(max(0.0, epoch_seconds - time.time()))


def plan_io_fault(fault: Fault, processes: Processes, start_time: float) -> dict[int, str]:
    """Returns the settings for io-faults.c by pid, shortly before the fault starts."""
    if fault.kind in SERVER_IO_SETTINGS:
        sleep_until(start_time + fault.start_second)
        return dict.fromkeys(processes.list_pids(fault.target), SERVER_IO_SETTINGS[fault.kind])
    sleep_until(start_time + fault.start_second - 1)
    pids = processes.list_writer_pids(fault.kind != "slow-node")
    earlier = connections.sample_sent_bytes(pids)
    sleep_until(start_time + fault.start_second - 0.5)
    path_bytes = connections.sum_path_bytes(earlier, connections.sample_sent_bytes(pids))
    paths = [(pid, port) for pid in pids for port in processes.list_ports(fault.target)]
    if not paths:
        return {}
    busiest_pid, port = max(paths, key=lambda path: path_bytes[path])
    settings = f"0 {port} 0 20000000 0 0" if fault.kind == "narrow-path" else f"0 {port} 15000 0 0 0"
    return dict.fromkeys(pids if fault.kind == "slow-node" else [busiest_pid], settings)


def narrow_node(fault: Fault, processes: Processes, start_time: float) -> None:
    """At the fault's start, limits the node's ingress to a share of its load until then."""
    first_time, first_bytes = time.time(), processes.read_appended_bytes(fault.target)
    sleep_until(max(first_time + 0.5, start_time + fault.start_second))
    load = (processes.read_appended_bytes(fault.target) - first_bytes) / (time.time() - first_time)
    links.limit_ports(processes.list_ports(fault.target), max(1 << 20, int(NARROW_NODE_LOAD_SHARE * load)))
    print(f"{fault.target} was limited at a load of {load / 1e6:.0f} MB/s")


def starve_processes(fault: Fault, processes: Processes, start_time: float) -> None:
    """Pauses the target for a third of the time, in random slices of 10 to 50 ms."""
    generator = random.Random(fault.target)
    while time.time() < start_time + fault.end_second:
        processes.send_signal(fault.target, signal.SIGSTOP)
        time.sleep(generator.uniform(0.01, 0.05))
        processes.send_signal(fault.target, signal.SIGCONT)
        time.sleep(generator.uniform(0.02, 0.1))


def run_fault(fault: Fault, processes: Processes, start_time: float, directory: Path) -> None:
    """Blocks until the fault has ended, if it does. directory is that of create_environment."""
    sleep_until(start_time + fault.start_second - 1)
    fault = replace(fault, target=processes.resolve_target(fault.target))
    settings_by_pid = plan_io_fault(fault, processes, start_time) if fault.kind in IO_KINDS else {}
    if fault.kind == "narrow-node":
        narrow_node(fault, processes, start_time)
    sleep_until(start_time + fault.start_second)
    for pid, settings in settings_by_pid.items():
        (directory / str(pid)).write_text(settings)
    if fault.kind in SIGNALS:
        processes.send_signal(fault.target, SIGNALS[fault.kind])
    if fault.kind == "replace":
        processes.replace_servers(fault.target)
    elif fault.kind == "storm":
        processes.start_connection_storm(fault.target, start_time + fault.end_second)
    elif fault.is_long:
        processes.observe_failure(fault.target)
    if fault.kind == "starve":
        starve_processes(fault, processes, start_time)
    if math.isinf(fault.end_second):
        return
    sleep_until(start_time + fault.end_second)
    for pid in settings_by_pid:
        (directory / str(pid)).unlink()
    if fault.kind == "narrow-node":
        links.remove_limits()
    elif fault.kind == "pause":
        processes.send_signal(fault.target, signal.SIGCONT)
    elif fault.kind in SIGNALS:
        processes.restart_servers(fault.target)


class FaultSchedule:
    """Runs each fault on its own thread."""

    def __init__(self, faults: list[Fault], processes: Processes, start_time: float, directory: Path):
        self.unfinished_faults = list(faults)

        def finish_fault(fault: Fault) -> None:
            run_fault(fault, processes, start_time, directory)
            self.unfinished_faults.remove(fault)

        for fault in faults:
            threading.Thread(target=finish_fault, args=[fault], daemon=True).start()
