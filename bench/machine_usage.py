"""Samples where a machine and the threads of one process spend each second, for run-machine."""

import collections
import contextlib
import itertools
import os
import re
from collections.abc import Callable
from pathlib import Path

import faults

TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
# A thread group that never uses this share of a core is left out of the result.
MIN_THREAD_CORES = 0.02


def sample_machine_seconds() -> dict[str, float]:
    ticks = map(int, Path("/proc/stat").read_text().split()[1:9])
    user, nice, system, _, _, irq, softirq, steal = (tick / TICKS_PER_SECOND for tick in ticks)
    disk_millis = max(int(path.read_text().split()[9]) for path in Path("/sys/block").glob("*/stat"))
    return {
        "busyCores": user + nice + system + irq + softirq,
        "userCores": user + nice,
        "stealCores": steal,
        "diskBusyShare": disk_millis / 1000,
    }


def sample_thread_seconds(pid: int | None) -> dict[tuple[str, str], float]:
    """Returns the time on a core ("run") and waiting for one ("queue"), by series and thread id."""
    seconds = {}
    for task in Path(f"/proc/{pid}/task").glob("*"):
        with contextlib.suppress(OSError):  # The thread has exited.
            group = re.sub(r"[-#\d]+$| .*", "", (task / "comm").read_text().strip())
            run_nanos, queue_nanos = map(int, (task / "schedstat").read_text().split()[:2])
            seconds[f"run:{group}", task.name] = run_nanos / 1e9
            seconds[f"queue:{group}", task.name] = queue_nanos / 1e9
    return seconds


def sample_usage(start_time: int, duration: int, get_pid: Callable[[], int | None]) -> dict:
    """Returns one value per measured second for each series, in cores or as a share of the second."""
    machine_samples, thread_samples = [], []
    for second in range(duration + 1):
        faults.sleep_until(start_time + second)
        machine_samples.append(sample_machine_seconds())
        thread_samples.append(sample_thread_seconds(get_pid()))
    threads: dict[str, list[float]] = collections.defaultdict(lambda: [0.0] * duration)
    for second, (start, end) in enumerate(itertools.pairwise(thread_samples)):
        for key, value in end.items():
            threads[key[0]][second] += value - start.get(key, 0)
    usage = {
        key: [round(end[key] - start[key], 3) for start, end in itertools.pairwise(machine_samples)]
        for key in machine_samples[0]
    }
    run_series = [values for series, values in threads.items() if series.startswith("run:")]
    return usage | {
        "coreCount": os.cpu_count(),
        "processCores": [round(sum(values), 3) for values in zip(*run_series)],
        "threadCores": {
            series: [round(value, 3) for value in values]
            for series, values in threads.items()
            if max(values) >= MIN_THREAD_CORES
        },
    }
