"""Times the takeover of a dead owner's logs by a fresh JVM, with a warm-up and an AOT cache.

The cache is built by the recipe in docs/develop/handover.md.
"""

import subprocess
from pathlib import Path

from local_cluster import HOME, create_parser, start_cluster

# The lead in seconds, whether the client warms up during it, and the number of takeovers.
PREPARATIONS = {"at-once": (0, False, 1), "idle": (1, False, 1), "warm-up": (1, True, 1)}
WARM_JVM = (1, True, 25)
TRAINING = (10, True, 25)


def run_measurement(arguments: list[str]) -> None:
    parser = create_parser("cold-takeover", __doc__)
    parser.add_argument("--logs", type=int, default=400)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--zone-rtt", default="1500us")
    options = parser.parse_args(arguments)
    flags = ["--tls", "--node-capacity", "1GiB", "--zone-rtt", options.zone_rtt]
    with start_cluster(options, *flags) as cluster:
        tools = Path(f"/proc/{cluster.nodes['a1']['pid']}/exe").resolve().parent
        library = options.home / ("lib" if (options.home / "lib").exists() else "build/lib")
        classes, jar, cache = (cluster.directory / name for name in ("classes", "app.jar", "app.aot"))
        source = HOME / "bench/ColdTakeover.java"
        subprocess.run([tools / "javac", "-proc:none", "-cp", library / "*", "-d", classes, source], check=True)
        subprocess.run([tools / "jar", "cf", jar, "-C", classes, "."], check=True)

        def run_takeover(preparation: tuple, *jvm_options: str) -> str:
            command = [tools / "java", f"@{options.home}/conf/jvm/common.options", "-Xms1g", "-Xmx1g"]
            command += [*jvm_options, "-cp", f"{jar}:{library}/*", "ColdTakeover", options.logs]
            command = [*map(str, command), *map(str, preparation)]
            output = subprocess.check_output(command, env=cluster.environment, text=True)
            return next(line for line in output.splitlines() if "takeoverMs" in line)

        # The training run also warms the nodes.
        run_takeover(TRAINING, f"-XX:AOTCacheOutput={cache}")
        lines = []
        for name, preparation in PREPARATIONS.items():
            # With AOTMode=on, the JVM exits if it cannot use the cache.
            for suffix, jvm_options in (("", []), ("+cache", ["-XX:AOTMode=on", f"-XX:AOTCache={cache}"])):
                results = [run_takeover(preparation, *jvm_options) for _ in range(options.repeats)]
                lines.append(f"{name}{suffix}: {', '.join(results)}")
        lines.append(f"warm: {run_takeover(WARM_JVM)}")
    print(*lines, sep="\n")
