"""Synchronizes the roles of bench/run-machine that one parent process runs on one machine.

At each stage, a role prints the stage's name and reads a line from stdin. The parent answers when all
roles have printed it. Roles on several machines have no parent, and follow a schedule instead.
"""

import argparse
import enum
import subprocess
import sys


class Stage(enum.IntEnum):
    FORMATTED = 1
    # The parent's answer to this stage is the Unix time of second 0.
    READY = 2
    FINISHED = 3


class RoleBarrier:
    """One role's side. Without --synchronize, it never waits."""

    def __init__(self, options: argparse.Namespace):
        self.options = options
        self.pending_stages = list(Stage) if options.synchronize else []

    def wait_for_stage(self, target_stage: Stage) -> None:
        """Also passes the earlier stages. Stage.READY replaces options.start_time."""
        while self.pending_stages and self.pending_stages[0] <= target_stage:
            stage = self.pending_stages.pop(0)
            print(stage.name, flush=True)
            if not (answer := sys.stdin.readline()):
                sys.exit(f"error: the parent process ended the run at stage {stage.name}")
            if stage == Stage.READY:
                self.options.start_time = int(answer)


def wait_for_roles(roles: list[subprocess.Popen], stage: Stage) -> bool:
    """Returns false if a role has exited before it reached stage."""
    return all(role.stdout.readline() == f"{stage.name}\n" for role in roles)


def release_roles(roles: list[subprocess.Popen], start_time: int) -> None:
    for role in roles:
        print(start_time, file=role.stdin, flush=True)
