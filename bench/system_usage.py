"""Samples the CPU use of thread groups and the write time of disks."""

import collections
import contextlib
import itertools
import os
import pathlib
import re
import time

MIN_PRINTED_CPU_PERCENT = 8


def list_java_processes(directory):
    """Returns the /proc directory and the role of each JVM whose arguments name directory."""
    processes = []
    for process in pathlib.Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):  # The process has exited.
            arguments = (process / "cmdline").read_text(errors="replace").split("\0")
            if arguments[0].endswith("java") and any(directory in a for a in arguments):
                processes.append((process, "writer" if "run" in arguments else "node"))
    return processes


def sample_thread_ticks(directory):
    """Returns the CPU ticks of those JVMs by (group, thread id)."""
    ticks = {}
    for process, role in list_java_processes(directory):
        with contextlib.suppress(OSError):  # The process or thread has exited.
            for task in (process / "task").iterdir():
                name, fields = (task / "stat").read_text().split("(", 1)[1].rsplit(")", 1)
                group = role + ":" + re.sub(r"[-#\d]+$| .*", "", name)
                ticks[group, task.name] = sum(map(int, fields.split()[11:13]))
    return time.monotonic(), ticks


def format_thread_cpu(first_sample, last_sample):
    (start_time, start_ticks), (end_time, end_ticks) = first_sample, last_sample
    ticks_per_percent = (end_time - start_time) * os.sysconf("SC_CLK_TCK") / 100
    percents = collections.Counter()
    for key, tick_count in end_ticks.items():
        percents[key[0]] += (tick_count - start_ticks.get(key, 0)) / ticks_per_percent
    return " ".join(
        f"{group}={percent:.0f}"
        for group, percent in sorted(percents.items())
        if percent >= MIN_PRINTED_CPU_PERCENT
    )


def sample_disk_writes():
    """Returns the number of writes and their total milliseconds, over all block devices."""
    rows = [path.read_text().split() for path in pathlib.Path("/sys/block").glob("*/stat")]
    return sum(int(row[4]) for row in rows), sum(int(row[7]) for row in rows)


def format_write_times(disk_samples):
    return " ".join(
        f"{(end_ms - start_ms) / max(1, end_count - start_count):.1f}"
        for (start_count, start_ms), (end_count, end_ms) in itertools.pairwise(disk_samples)
    )
