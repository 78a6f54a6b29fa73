"""Prints where the time of a run on several machines went, for bench/summarize --time-table."""

import math
import statistics
from collections.abc import Iterable

import probe
import report

MACHINE_SERIES = ("busyCores", "userCores", "processCores", "stealCores", "diskBusyShare")


def format_spread(values: Iterable[float | str]) -> str:
    """Returns the value that half of the machines, 90% of them and all of them did not exceed."""
    ordered = sorted(map(float, values))
    ranks = (math.ceil(fraction * len(ordered)) - 1 for fraction in (0.5, 0.9, 1))
    return "/".join(report.format_number(ordered[rank]) for rank in ranks)


def print_machines(name: str, roles: list[dict], start: int, end: int) -> None:
    def format_series(series: Iterable[list[float]]) -> str:
        return format_spread(statistics.mean(values[start:end] or [0]) for values in series)

    print(f"  {name}:", *(f"{key}={format_series(role[key] for role in roles)}" for key in MACHINE_SERIES))
    for key in sorted({key for role in roles for key in role["threadCores"]}):
        print(f"    {key}={format_series(role['threadCores'].get(key, []) for role in roles)}")


def print_time_table(phases: list[dict], writers: list[dict], nodes: list[dict]) -> None:
    """Each figure is for the median machine, the 90th percentile and the last. Lost zones are left out."""
    for index, phase in enumerate(phases):
        start, end = phase["startSecond"], phase["endSecond"]
        outages = [("abc"[zone], lost_at, until) for zone, lost_at, until in writers[0]["outages"]]
        active_writers = [w for w in writers if not any(w["zone"] == z and at <= start for z, at, _ in outages)]
        active_nodes = [
            n for n in nodes if not any(n["nodeId"][0] == z and at <= start < until for z, at, until in outages)
        ]
        own_phases = [writer["phases"][index] for writer in active_writers]
        probe_p99s = (probe.compute_worst_p99([w["probeMillis"]], start, end) for w in active_writers)
        print(
            f"{start}-{end}s, median/90%/last machine:",
            f"p50={format_spread(own['latencyMs']['p50'] for own in own_phases)}",
            f"worst10sP99={format_spread(own['worstWindowP99Ms'] for own in own_phases)}",
            f"probeWorst10sP99={format_spread(probe_p99s)}",
        )
        print("  stages at the p99:", *(
            f"{stage}={format_spread(own['stagesMs'].get(stage, 0) for own in own_phases)}"
            for stage in phase["stagesMs"]
        ))
        print_machines("nodes", active_nodes, start, end)
        print_machines("writers", active_writers, start, end)
    if successors := [writer["result"] for writer in writers if writer["result"]["massTakeovers"]]:
        writable_millis = (result["massTakeovers"][0]["writableMs"]["max"] for result in successors)
        replay_millis = (result.get("replayMs", {"max": 0})["max"] for result in successors)
        print(f"mass takeover: allWritable={format_spread(writable_millis)}", f"replay={format_spread(replay_millis)}")
