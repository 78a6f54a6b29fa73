"""Runs bench/run-local with optional faults, and prints a short summary.

Further flags go to bench/run-local. See docs/reference/benchmarking.md.
"""

import argparse
import os
import re
import signal
import subprocess
import sys
import tempfile
from datetime import datetime
from pathlib import Path

import faults
import links
import report
import system_usage
from local_bookies import LocalBookies
from local_cluster import Cluster, create_parser, measure_live_heap_bytes
from local_processes import LocalProcesses


def parse_options(arguments: list[str]) -> tuple[argparse.Namespace, list[str]]:
    parser = create_parser("NAME", __doc__)
    add_flag = parser.add_argument
    add_flag("--fault", type=faults.parse_fault, action="append", default=[], help=faults.HELP)
    add_flag("--system", choices=["puffin", "bookkeeper"], default="puffin")
    add_flag("--nodes-per-zone", type=int, default=1)
    add_flag("--result-directory", type=Path, help="keeps the result files and the servers' logs")
    add_flag("--measure-recovery", action="store_true",
             help="polls the nodes' metrics to time their substitution and their return")
    add_flag("--require-all-appends", action="store_true", help="fails if an append does")
    add_flag("--writer-heap-interval", type=int, metavar="SECONDS",
             help="prints the writers' live heap, which pauses them")
    options, run_flags = parser.parse_known_args(arguments)
    faults.validate_faults(parser, options.fault, options.nodes_per_zone, is_one_machine=True)
    if options.system == "bookkeeper":
        if options.measure_recovery:
            parser.error("--measure-recovery needs --system puffin")
        for fault in options.fault:
            is_bookie_target = re.fullmatch(r"(busiest-)?[abc]\d*", fault.target)
            if fault.kind in ("replace", "storm", "narrow-node") or not is_bookie_target:
                parser.error(f"--fault {fault.kind}:{fault.target} needs --system puffin")
    return options, run_flags


def print_writer_heap(processes: LocalProcesses, second: int) -> None:
    heap_bytes = sum(map(measure_live_heap_bytes, processes.list_writer_pids(False)))
    print(f"{second}s: writerLiveHeapMiB={heap_bytes >> 20}")


def list_unpublished_losses(fault_list: list[faults.Fault], log_directory: Path) -> list[str]:
    """Returns the failed nodes and zones that no controller has marked as down.

    A controller that writes no state causes no work, so its run would have the best latency.
    """
    log_text = "".join(path.read_text() for path in log_directory.glob("*.log"))
    return [
        fault.target
        for fault in fault_list
        if fault.kind in ("pause", "kill")
        and fault.end_second - fault.start_second >= 5
        and re.fullmatch(r"[abc]\d*", fault.target)
        and not re.search(rf"Node {fault.target}\d* is DOWN", log_text)
    ]


def run_benchmark(options: argparse.Namespace, run_flags: list[str], directory: Path) -> int:
    result_directory = options.result_directory or directory / "results"
    command = [options.home / "bench/run-local", "--system", options.system, *run_flags]
    command += ["--nodes-per-zone", str(options.nodes_per_zone)]
    command += ["--base-port", str(options.base_port), "--result-directory", result_directory]
    environment = {**os.environ, "TMPDIR": str(directory)}
    environment |= faults.create_environment(options.fault, directory)
    cpu_samples, disk_samples, messages, server_logs = [], [], [], []
    unfinished_faults = options.fault
    processes, schedule = None, None
    process = subprocess.Popen(
        command, env=environment, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True,
        process_group=0,
    )
    try:
        for line in process.stderr:
            if line.startswith("measured"):
                unfinished_faults = list(schedule.unfinished_faults)
                disk_samples.append(system_usage.sample_disk_writes())
                if len(disk_samples) % 4 == 1:
                    cpu_samples.append(system_usage.sample_thread_ticks(str(directory)))
                heap_interval = options.writer_heap_interval
                if heap_interval and len(disk_samples) % heap_interval == 1:
                    print_writer_heap(processes, len(disk_samples))
            elif match := re.match(r"Measuring for \d+ s from (\S+),", line):
                cluster = Cluster(options.home, next(directory.glob("*/cluster")), environment)
                cluster.read_description()
                processes = (
                    LocalProcesses(cluster, options.measure_recovery)
                    if options.system == "puffin"
                    else LocalBookies(cluster)
                )
                start_time = datetime.fromisoformat(match[1]).timestamp()
                schedule = faults.FaultSchedule(options.fault, processes, start_time, directory)
                # Open files outlive the removal of the cluster.
                server_logs = [path.open() for path in directory.glob("*/cluster/logs/*.log")]
            elif not line.startswith("warm-up"):
                messages.append(line)
    except BaseException:
        os.killpg(process.pid, signal.SIGTERM)
        raise
    finally:
        exit_code = process.wait()
        if processes:
            processes.cluster.kill_added_processes()
    for log in server_logs:
        with log:
            (result_directory / Path(log.name).name).write_text(log.read())
    if exit_code != 0:
        sys.stderr.writelines(messages[-5:])
    if not disk_samples:
        return exit_code or 1
    print("write ms:", system_usage.format_write_times(disk_samples))
    if len(cpu_samples) > 1:
        print("cpu:", system_usage.format_thread_cpu(cpu_samples[0], cpu_samples[-1]))
    result = report.merge_results(result_directory, faults.list_phase_starts(options.fault))
    print(report.format_result(result))
    if any(fault.kind == "storm" for fault in options.fault):
        log_text = "".join(path.read_text() for path in result_directory.glob("*.log"))
        print("markedDown:", *sorted(re.findall(r"Node (\w+) is DOWN", log_text)))
    if options.require_all_appends and result["failedCount"]:
        sys.exit(f"error: {result['failedCount']} appends were refused or failed")
    if unfinished_faults:
        sys.exit(f"error: these faults failed or outlasted the load: {unfinished_faults}")
    if options.system == "puffin" and (
        targets := list_unpublished_losses(options.fault, result_directory)
    ):
        sys.exit(f"error: no controller published the loss of {targets}")
    return exit_code


def run_measurement(arguments: list[str]) -> int:
    options, run_flags = parse_options(arguments)
    if any(fault.kind == "narrow-node" for fault in options.fault):
        links.enter_network_namespace()
    with tempfile.TemporaryDirectory(prefix="puffin-bench.") as directory:
        return run_benchmark(options, run_flags, Path(directory))
