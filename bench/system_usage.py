"""Samples the CPU use of thread groups and the write time of disks."""

import collections
import itertools
import os
import pathlib
import re
import time

MIN_PRINTED_CPU_PERCENT = 8


def sample_thread_ticks(directory):
    """Returns the CPU ticks by (group, thread id) of the JVMs whose arguments name directory."""
    ticks = {}
    for process in pathlib.Path("/proc").glob("[0-9]*"):
        try:
            arguments = (process / "cmdline").read_text().split("\0")
            if not arguments[0].endswith("java") or not any(directory in a for a in arguments):
                continue
            role = "writer" if "run" in arguments else "node"
            for task in (process / "task").iterdir():
                name, fields = (task / "stat").read_text().split("(", 1)[1].rsplit(")", 1)
                group = role + ":" + re.sub(r"[-#\d]+$| .*", "", name)
                ticks[group, task.name] = sum(map(int, fields.split()[11:13]))
        except OSError:
            continue  # The process or thread has exited.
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
