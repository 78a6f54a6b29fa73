"""Fault schedules for run-summary and run-machine."""

import argparse
import re
import signal
import subprocess
import threading
import time
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path

import connections

SIGNALS = {"pause": signal.SIGSTOP, "kill": signal.SIGKILL, "restart": signal.SIGTERM}
IO_KINDS = ("slow-disk", "slow-node", "slow-path", "narrow-path")
KINDS = (*SIGNALS, *IO_KINDS, "external", "add")
SLOW_DISK_SETTINGS = "50000 0 0 0"
HELP = (
    "KIND:TARGET@START+DURATION, in seconds of the measured interval, such as pause:a@20+30. "
    f"KIND is one of {', '.join(KINDS)}; TARGET is a zone (a) or a node (a1). Repeatable"
)


class Processes:
    """The servers and writers on this machine. By default there are none."""

    def list_pids(self, target: str) -> list[int]:
        return []

    def list_ports(self, target: str) -> list[int]:
        """Returns the ports of the target's nodes, on any machine."""
        return []

    def list_writer_pids(self, is_single_path: bool) -> set[int]:
        """With is_single_path, only one machine returns its writers."""
        return set()

    def send_signal(self, target: str, signal_number: int) -> None:
        pass

    def restart_servers(self, target: str) -> None:
        """Waits until the target's processes have exited, then starts them."""


@dataclass(frozen=True)
class Fault:
    kind: str
    target: str
    start_second: float
    end_second: float


def parse_fault(text: str) -> Fault:
    match = re.fullmatch(r"([a-z-]+):([abc]\d*)@(\d+(?:\.\d+)?)\+(\d+(?:\.\d+)?)", text)
    if not match or match[1] not in KINDS:
        raise argparse.ArgumentTypeError(f"'{text}' is not {HELP}")
    return Fault(match[1], match[2], float(match[3]), float(match[3]) + float(match[4]))


def validate_faults(
    parser: argparse.ArgumentParser, faults: Iterable[Fault], nodes_per_zone: int
) -> None:
    for fault in faults:
        if not 1 <= int(fault.target[1:] or 1) <= nodes_per_zone:
            parser.error(f"--fault names node {fault.target}; a zone has {nodes_per_zone} nodes")


def list_phase_starts(faults: Iterable[Fault]) -> list[int]:
    """Returns the seconds at which a fault of at least 2 s starts or ends."""
    long_faults = [fault for fault in faults if fault.end_second - fault.start_second >= 2]
    seconds = [(fault.start_second, fault.end_second) for fault in long_faults]
    return sorted({int(second) for pair in seconds for second in pair})


def list_zone_outages(faults: Iterable[Fault]) -> list[list[int]]:
    """Returns [zone index, start second, end second] for each fault that stops a whole zone."""
    return [
        ["abc".index(fault.target), int(fault.start_second), int(fault.end_second)]
        for fault in faults
        if len(fault.target) == 1 and fault.kind not in IO_KINDS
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
    if fault.kind == "slow-disk":
        sleep_until(start_time + fault.start_second)
        return dict.fromkeys(processes.list_pids(fault.target), SLOW_DISK_SETTINGS)
    sleep_until(start_time + fault.start_second - 1)
    pids = processes.list_writer_pids(fault.kind != "slow-node")
    earlier = connections.sample_sent_bytes(pids)
    sleep_until(start_time + fault.start_second - 0.5)
    path_bytes = connections.sum_path_bytes(earlier, connections.sample_sent_bytes(pids))
    paths = [(pid, port) for pid in pids for port in processes.list_ports(fault.target)]
    if not paths:
        return {}
    busiest_pid, port = max(paths, key=lambda path: path_bytes[path])
    settings = f"0 {port} 0 20000000" if fault.kind == "narrow-path" else f"0 {port} 15000 0"
    return dict.fromkeys(pids if fault.kind == "slow-node" else [busiest_pid], settings)


def run_fault(fault: Fault, processes: Processes, start_time: float, directory: Path) -> None:
    """Blocks until the fault has ended. directory is that of create_environment."""
    settings_by_pid = plan_io_fault(fault, processes, start_time) if fault.kind in IO_KINDS else {}
    sleep_until(start_time + fault.start_second)
    for pid, settings in settings_by_pid.items():
        (directory / str(pid)).write_text(settings)
    if fault.kind in SIGNALS:
        processes.send_signal(fault.target, SIGNALS[fault.kind])
    sleep_until(start_time + fault.end_second)
    for pid in settings_by_pid:
        (directory / str(pid)).unlink()
    if fault.kind == "pause":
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
