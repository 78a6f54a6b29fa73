"""Writers, readers and a consumer run through the loss of a zone and killed gateways."""

import json
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

from history import History, RecordedConsumer, RecordedLog, create_payload
from processes import run_puffin, wait_until

import puffinwal

EXPECTED_ERRORS = (puffinwal.FencedError, puffinwal.UnavailableError, puffinwal.TruncatedError)
LOG_COUNT = 3


class Workload:
    def __init__(self, history, client, log_prefix):
        self.logs = [RecordedLog(history, client, f"{log_prefix}/{index}") for index in range(LOG_COUNT)]
        self.stop_event = threading.Event()
        self.round_count = 0
        self.failed_appends = []
        self.consumed_ends = {log.name: 0 for log in self.logs}
        self._history = history
        self._client = client
        self._log_prefix = log_prefix

    def repeat_task(self, task):
        while not self.stop_event.is_set():
            try:
                task()
            except EXPECTED_ERRORS:
                time.sleep(0.05)

    def own_log(self):
        log = random.choice(self.logs)
        with log.open_writer() as writer:
            for _ in range(10):
                if ranges := log.append_batches(writer, 20):
                    self.failed_appends += [(log, writer.epoch, start) for start, _ in ranges]
                    return
            self.round_count += 1
            # The first log keeps all its records for the final read.
            if log is not self.logs[0] and random.random() < 0.3:
                log.remove_records(writer, is_deletion=False)

    def read_log(self):
        log = random.choice(self.logs)
        _, start, end = log.query_range()
        log.read_records(random.choice(["RANGE", "TAILING"]), max(start, end - 200), end)

    def consume_logs(self, is_done):
        with closing(RecordedConsumer(self._history, self._client, self._log_prefix + "/")) as consumer:
            while not is_done():
                pages = consumer.poll_pages()
                for name, records in pages:
                    for record in records:
                        assert record.sequence <= self.consumed_ends[name], "The consumer has skipped a record"
                        assert record.payload == create_payload(name, record.epoch, record.sequence)
                        self.consumed_ends[name] = max(self.consumed_ends[name], record.sequence + 1)
                consumer.start_commit(pages)
            consumer.query_cursors()

    def wait_for_progress(self):
        round_count, consumed_count = self.round_count, sum(self.consumed_ends.values())
        wait_until(lambda: self.round_count >= round_count + 5 and sum(self.consumed_ends.values()) > consumed_count)


def test_history_passes_the_checker(cluster, gateway, client, log_name, tmp_path):
    with (tmp_path / "python.jsonl").open("w") as file, ThreadPoolExecutor(5) as executor:
        history = History(file)
        workload = Workload(history, client, log_name)
        RecordedConsumer(history, client, log_name + "/").close()
        for log in workload.logs:
            log.open_writer().close()
        tasks = [workload.own_log] * 3 + [workload.read_log, lambda: workload.consume_logs(workload.stop_event.is_set)]
        futures = [executor.submit(workload.repeat_task, task) for task in tasks]
        try:
            workload.wait_for_progress()
            cluster.kill_zone("a")
            for _ in range(2):
                workload.wait_for_progress()
                gateway.kill_process()
                gateway.start_process()
            workload.wait_for_progress()
        finally:
            workload.stop_event.set()
            cluster.start_nodes()
            for future in futures:
                future.result()

        # This log has every outcome that the checker requires, whatever the workload has drawn.
        scratch_log = RecordedLog(history, client, log_name + "-scratch")
        predecessor = scratch_log.open_writer()
        scratch_log.append_batches(predecessor, 1)
        successor = scratch_log.open_writer()
        scratch_log.append_batches(predecessor, 1)
        for sequence in [0, successor.settled_end_sequence]:
            scratch_log.resolve_append(predecessor.epoch, sequence)
        for kind in ["RANGE", "TAILING"]:
            scratch_log.read_records(kind, 0, successor.settled_end_sequence)
        for is_deletion in [False, True]:
            scratch_log.remove_records(successor, is_deletion)

        for log in [*workload.logs, scratch_log]:
            log.read_finally()
        for log, epoch, sequence in workload.failed_appends:
            log.resolve_append(epoch, sequence)
        log_ends = {log.name: log.query_range().end_sequence for log in workload.logs}
        workload.consume_logs(lambda: workload.consumed_ends == log_ends)

    report = json.loads(run_puffin("verify", "check", "--history", tmp_path, "--clock-error", "0s", "--output", "json"))
    print(report["outcomeCounts"])
    assert report["passed"]
