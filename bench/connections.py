"""Measures what processes send on their TCP connections, with the `ss` command."""

import collections
import re
import subprocess

# Bytes by (pid, local address, peer port).
Sample = dict[tuple[int, str, int], int]


def sample_sent_bytes(pids: set[int]) -> Sample:
    command = ["ss", "--tcp", "--info", "--numeric", "--processes", "--no-header", "--oneline"]
    output = subprocess.check_output([*command, "state", "established"], text=True)
    rows = re.findall(r"(?m)^\d+ +\d+ +(\S+) +\S+:(\d+) .*?pid=(\d+).* bytes_sent:(\d+)", output)
    return {
        (int(pid), address, int(port)): int(byte_count)
        for address, port, pid, byte_count in rows
        if int(pid) in pids
    }


def sum_path_bytes(earlier: Sample, later: Sample) -> collections.Counter[tuple[int, int]]:
    """Returns the bytes that were sent between two samples, by (pid, peer port)."""
    totals = collections.Counter()
    for (pid, address, port), byte_count in later.items():
        totals[pid, port] += byte_count - earlier.get((pid, address, port), 0)
    return totals
