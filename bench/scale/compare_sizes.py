"""Compares cluster sizes at an equal load per node and per writer.

Without --host, everything runs on this machine, each step starts when the previous one has ended,
and the comparison is printed. Several machines follow the schedule of --launch-time, --set-up,
--node-start and --linger instead: run the same command on each with its own --host, copy the output
directories to one machine, and repeat it there with --summarize. Further flags go to bench/run-machine.
See docs/reference/benchmarking.md.
"""

import argparse
import math
import subprocess
import time
from pathlib import Path

import faults
from local_cluster import HOME
from role_barrier import Stage, release_roles, wait_for_roles

LOCAL_HOST = "127.0.0.1"
# Between the last role's end and the start of the next size.
PAUSE_SECONDS = 5
# On one machine, the nodes must be ready within this time.
SET_UP_TIMEOUT_SECONDS = 600


def parse_options(arguments: list[str]) -> tuple[argparse.Namespace, list[str]]:
    parser = argparse.ArgumentParser("bench/run-scenario scale", description=__doc__, allow_abbrev=False,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add_flag = parser.add_argument
    add_flag("--sizes", default="9,36", help="node counts, each a multiple of 3")
    add_flag("--writers-per-node", type=float, default=1, help="writer processes")
    add_flag("--rate-per-node", type=int, default=700, help="records/s")
    add_flag("--logs-per-node", type=int, default=1400, help="logs")
    add_flag("--node-hosts", default=LOCAL_HOST, help="HOST,...; the nodes are spread over them")
    add_flag("--writer-hosts", default=LOCAL_HOST, help="the same for the writers")
    add_flag("--host", default=LOCAL_HOST, help="this machine's name in those lists")
    add_flag("--launch-time", type=int, default=int(time.time()), help="Unix time; equal on all hosts")
    add_flag("--set-up", type=int, default=20, help="seconds to start ZooKeeper and format the nodes")
    add_flag("--node-start", type=int, default=20, help="seconds from the nodes' start to the writers'")
    add_flag("--writer-start", type=int, default=20, help="seconds from that to the warm-up")
    add_flag("--warm-up", type=int, default=30, help="seconds")
    add_flag("--duration", type=int, default=20, help="seconds")
    add_flag("--linger", type=int, default=15, help="seconds for the final check")
    add_flag("--output-directory", type=Path, default="results", help="gets a directory size-N")
    add_flag("--summarize", action="store_true", help="only prints the results under that directory")
    return parser.parse_known_args(arguments)


def spread_roles(hosts: str, role_count: int) -> list[str]:
    names = hosts.split(",")
    return [names[index * len(names) // role_count] for index in range(role_count)]


def synchronize_roles(options: argparse.Namespace, roles: list[subprocess.Popen]) -> None:
    for stage in Stage:
        if not wait_for_roles(roles, stage):
            raise SystemExit(f"error: a role exited before stage {stage.name}; see {options.output_directory}")
        release_roles(roles, math.ceil(time.time()) + options.writer_start + options.warm_up)


def run_size(options: argparse.Namespace, flags: list[str], node_count: int, start_time: int) -> None:
    nodes = spread_roles(options.node_hosts, node_count)
    writers = spread_roles(options.writer_hosts, max(3, round(node_count * options.writers_per_node)))
    command = [HOME / "bench/run-machine", "--nodes", ",".join(nodes), "--writers", ",".join(writers)]
    command += [f"--start-time={start_time}", f"--duration={options.duration}", "--no-probe"]
    command += [f"--warm-up={options.warm_up}", f"--linger={options.linger}"]
    command += [f"--node-lead={options.node_start + options.writer_start}"]
    command += [f"--writer-lead={options.writer_start}"]
    command += [f"--rate={node_count * options.rate_per_node}"]
    command += [f"--logs={node_count * options.logs_per_node}"]
    command += ["--output-directory", options.output_directory / f"size-{node_count}", *flags]
    is_local = options.host == LOCAL_HOST
    command += ["--synchronize"] if is_local else []
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True} if is_local else {}
    roles = [
        subprocess.Popen([*command, f"--index={index}"], **pipes)
        for index, host in enumerate(nodes + writers)
        if host == options.host
    ]
    try:
        if is_local:
            synchronize_roles(options, roles)
        for role in roles:
            role.wait()
    finally:
        for role in roles:
            role.terminate()


def print_comparison(directory: Path, node_counts: list[int]) -> int:
    exit_code, cost_lines = 0, []
    for node_count in node_counts:
        print(f"== {node_count} nodes", flush=True)
        command = [HOME / "bench/summarize", *directory.rglob(f"size-{node_count}")]
        summary = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=False)
        print(summary.stdout)
        exit_code |= summary.returncode
        cost_lines += [line for line in summary.stdout.splitlines() if line.startswith("cost:")]
    print("== Nodes' cost per record; connections per node, median/maximum; p50 in ms")
    print(*cost_lines, sep="\n")
    return exit_code


def run_measurement(arguments: list[str]) -> int:
    options, flags = parse_options(arguments)
    node_counts = [int(size) for size in options.sizes.split(",")]
    lead_seconds = options.set_up + options.node_start + options.writer_start + options.warm_up
    size_seconds = lead_seconds + options.duration + options.linger + PAUSE_SECONDS
    for index, node_count in enumerate([] if options.summarize else node_counts):
        if options.host == LOCAL_HOST:
            start_time = int(time.time()) + SET_UP_TIMEOUT_SECONDS + options.warm_up
        else:
            launch_time = options.launch_time + index * size_seconds
            faults.sleep_until(launch_time)
            start_time = launch_time + lead_seconds
        run_size(options, flags, node_count, start_time)
    if options.summarize or options.host == LOCAL_HOST:
        return print_comparison(options.output_directory, node_counts)
    return 0
