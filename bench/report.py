"""Merges result files and formats a short summary."""

import json
import os
import subprocess
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from local_cluster import PUFFIN

Result = dict[str, Any]
MAX_MESSAGE_COUNT = 8
LATENCY_FIELDS = {
    "latencyMs": "append",
    "bulkLatencyMs": "bulk",
    "schedulerDelayMs": "scheduler",
    "deliveryLatencyMs": "delivery",
    "takeoverFirstAppendMs": "takeover",
    "replayMs": "replay",
}
NUMBER_FIELDS = {
    "ackedRecordsPerSecond": "acked/s",
    "worstWindowP99Ms": "worstP99",
    "failedCount": "failed",
    "fencedCount": "fenced",
    "violationCount": "violations",
    "unverifiedLogCount": "unverified",
    "operationFailureCount": "failedOperations",
    "unfinishedProcessCount": "unfinished",
    "nodeCpuMicrosPerRecord": "nodeUs",
    "libraryCpuMicrosPerRecord": "libraryUs",
    "clientCpuMicrosPerRecord": "clientUs",
    "generatorThreadCpuMicrosPerRecord": "generatorUs",
    "clientGcMillis": "clientGcMs",
    "nodeDiskBytesPerPayloadByte": "diskBytes",
    "finalCheckMegabytesPerSecond": "readMB/s",
}


def merge_results(
    directory: Path, phase_starts: Iterable[int], *flags: str, heap_size: str = "2g"
) -> Result:
    command = [PUFFIN, "bench", "merge", str(directory), "--output=json", "--seconds", *flags]
    command += [f"--phase-start={second}" for second in phase_starts]
    environment = os.environ | {"PUFFIN_JAVA_OPTS": f"-Xmx{heap_size}"}
    process = subprocess.run(command, env=environment, stdout=subprocess.PIPE, text=True, check=False)
    if not process.stdout:
        raise SystemExit(process.returncode)
    return json.loads(process.stdout)


def format_number(value: float | str) -> str:
    if isinstance(value, str):
        return "inf"
    return f"{value:.0f}" if value >= 100 else f"{value:.3g}"


def format_latency(latency: Result) -> str:
    return "/".join(format_number(latency[key]) for key in ("p50", "p99", "p999", "max"))


def format_stages(interval: Result) -> str:
    return " ".join(f"{name}={format_number(ms)}" for name, ms in interval["stagesMs"].items())


def format_result(result: Result) -> str:
    figures = [
        f"{label}={format_number(result[field])}"
        for field, label in NUMBER_FIELDS.items()
        if field in result
    ]
    figures += [
        f"{label}={format_latency(result[field])}"
        for field, label in LATENCY_FIELDS.items()
        if field in result
    ]
    figures += [
        f"allWritable={format_number(takeover['writableMs']['max'])}"
        for takeover in result["massTakeovers"]
    ]
    if group := result.get("group"):
        pause = group["movePauseMs"]
        figures += [f"moves={pause['count']}", f"movePause={format_latency(pause)}"]
        figures += [
            f"allReady={format_number(failover['readyMs']['max'])}" for failover in group["failovers"]
        ]
    p99_values = [format_number(second["latencyMs"]["p99"]) for second in result["seconds"]]
    lines = [message[:400] for message in (result["violations"] + result["failures"])[:MAX_MESSAGE_COUNT]]
    lines.append("p99: " + " ".join(p99_values))
    lines.append(
        "slowest: "
        + ", ".join(
            f"{second['startSecond']}s {format_number(second['latencyMs']['p99'])} "
            f"{second.get('slowestStage', '')}".strip()
            for second in result["slowestSeconds"]
        )
    )
    lines += [
        f"{phase['startSecond']}-{phase['endSecond']}s: {format_latency(phase['latencyMs'])} "
        f"worst10s={format_number(phase['worstWindowP99Ms'])} {format_stages(phase)}".strip()
        for phase in result["phases"]
    ]
    return "\n".join([*lines, " ".join(figures)])
