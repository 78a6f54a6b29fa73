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
from typing import Protocol

KINDS = ("pause", "kill", "restart", "slow-disk", "external")
HELP = (
    "KIND:TARGET@START+DURATION, in seconds of the measured interval, such as pause:a@20+30. "
    f"KIND is one of {', '.join(KINDS)}; TARGET is a zone (a) or a node (a1). Repeatable"
)


class Servers(Protocol):
    """The server processes on this machine. A target that matches none of them is ignored."""

    def list_pids(self, target: str) -> list[int]: ...

    def send_signal(self, target: str, signal_number: int) -> None: ...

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


def create_environment(faults: Iterable[Fault], directory: Path) -> dict[str, str]:
    """Returns the variables that the servers need. A slow disk needs a C compiler."""
    if all(fault.kind != "slow-disk" for fault in faults):
        return {}
    return build_slow_disk_library(directory)


def build_slow_disk_library(directory: Path) -> dict[str, str]:
    library, source = directory / "slow-disk.so", Path(__file__).with_name("slow-disk.c")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source, "-ldl"], check=True)
    return {"LD_PRELOAD": str(library), "SLOW_DISK_DIRECTORY": str(directory)}


def sleep_until(epoch_seconds: float) -> None:
    time.sleep(max(0.0, epoch_seconds - time.time()))


def run_fault(fault: Fault, servers: Servers, start_time: float, directory: Path) -> None:
    """Blocks until the fault has ended. directory is that of create_environment."""
    sleep_until(start_time + fault.start_second)
    flag_files = [directory / str(pid) for pid in servers.list_pids(fault.target)]
    signals = {"pause": signal.SIGSTOP, "kill": signal.SIGKILL, "restart": signal.SIGTERM}
    if fault.kind in signals:
        servers.send_signal(fault.target, signals[fault.kind])
    elif fault.kind == "slow-disk":
        for flag_file in flag_files:
            flag_file.touch()
    sleep_until(start_time + fault.end_second)
    if fault.kind == "pause":
        servers.send_signal(fault.target, signal.SIGCONT)
    elif fault.kind in signals:
        servers.restart_servers(fault.target)
    elif fault.kind == "slow-disk":
        for flag_file in flag_files:
            flag_file.unlink()


class FaultSchedule:
    """Runs each fault on its own thread."""

    def __init__(self, faults: list[Fault], servers: Servers, start_time: float, directory: Path):
        self.unfinished_faults = list(faults)

        def finish_fault(fault: Fault) -> None:
            run_fault(fault, servers, start_time, directory)
            self.unfinished_faults.remove(fault)

        for fault in faults:
            threading.Thread(target=finish_fault, args=[fault], daemon=True).start()
