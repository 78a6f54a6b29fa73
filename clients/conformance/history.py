"""Runs operations through the Python client, and records them for `puffin verify check`."""

import itertools
import json
import random
import threading
import time
from contextlib import contextmanager

import puffinwal


def create_payload(log_name, epoch, sequence):
    return f"{log_name} {epoch} {sequence} ".encode() * (sequence % 20)


def get_time_micros():
    return time.monotonic_ns() // 1000


class History:
    """The format of HistoryEntry.java. Thread-safe."""

    def __init__(self, file):
        self._file = file
        self._lock = threading.Lock()

    def write_event(self, log_name, start_micros, event_type, **fields):
        entry = {
            "recorder": "python",
            "log": log_name,
            "startMicros": start_micros,
            "durationMicros": get_time_micros() - start_micros,
            "event": {"type": event_type, **fields},
        }
        with self._lock:
            print(json.dumps(entry), file=self._file, flush=True)


class RecordedConsumer:
    """One instance, for one thread. Its name and its log prefix are equal."""

    def __init__(self, history, client, name):
        self._history = history
        self._client = client
        self._name = name
        self._received_ends = {}
        self._open_micros = get_time_micros()
        self._consumer = client.open_consumer(name, name)
        self._write_event("", self._open_micros, "ConsumerOpened", logPrefix=name)

    def poll_pages(self):
        pages = self._consumer.poll_pages(0.2)
        for name, records in pages:
            for epoch, run in itertools.groupby(records, lambda record: record.epoch):
                sequences = [record.sequence for record in run]
                start, end = sequences[0], sequences[-1] + 1
                assert sequences == list(range(start, end))
                fields = {"previousEnd": self._received_ends.get(name, 0), "epoch": epoch, "start": start, "end": end}
                self._write_event(name, self._open_micros, "Consumed", **fields)
                self._received_ends[name] = end
        return pages

    def start_commit(self, pages):
        def record_commit(commit):
            for name, sequence in cursors.items() if commit.exception() is None else ():
                self._write_event(name, start_micros, "CursorCommitted", sequence=sequence)

        start_micros = get_time_micros()
        cursors = {name: records[-1].sequence + 1 for name, records in pages}
        for name, sequence in cursors.items():
            self._write_event(name, start_micros, "CursorIntent", sequence=sequence)
        self._consumer.commit_pages(pages).add_done_callback(record_commit)

    def query_cursors(self):
        start_micros = get_time_micros()
        for cursor in self._client.list_consumer_cursors(self._name):
            self._write_event(cursor.log_name, start_micros, "CursorQueried", sequence=cursor.sequence)

    def close(self):
        self._consumer.close()

    def _write_event(self, log_name, start_micros, event_type, **fields):
        self._history.write_event(log_name, start_micros, event_type, consumer=self._name, **fields)


class RecordedLog:
    """For one thread. Each event's interval starts with the operation that contains it."""

    def __init__(self, history, client, name):
        self.name = name
        self._history = history
        self._client = client
        self._reader = client.open_reader(name)

    @contextmanager
    def record_operation(self):
        start_micros = get_time_micros()
        yield lambda event_type, **fields: self._history.write_event(self.name, start_micros, event_type, **fields)

    def open_writer(self):
        with self.record_operation() as write_event:
            write_event("OpenIntent")
            writer = self._client.open_writer(self.name)
            write_event("Opened", epoch=writer.epoch, start=writer.start_sequence, end=writer.settled_end_sequence)
            return writer

    def append_batches(self, writer, batch_count):
        """Waits for the outcomes, and returns the ranges that are not committed. The writer has nothing pending."""
        appends = []
        start = writer.committed_end_sequence
        with self.record_operation() as write_event:
            for _ in range(batch_count):
                end = start + random.choice([1, 1, 3])
                write_event("AppendIntent", epoch=writer.epoch, end=end)
                write_event("BatchIntent", epoch=writer.epoch, start=start, end=end)
                try:
                    payloads = [create_payload(self.name, writer.epoch, sequence) for sequence in range(start, end)]
                    appends.append((start, end, writer.submit_batch(payloads)))
                except puffinwal.AppendRejectedError:
                    write_event("BatchRefused", epoch=writer.epoch, start=start, end=end)
                    break
                start = end
            for start, end, future in appends:
                try:
                    assert future.result() == start
                    outcome = "COMMITTED"
                except puffinwal.AppendRejectedError:
                    outcome = "REJECTED"
                except puffinwal.OutcomeUnknownError:
                    outcome = "UNKNOWN"
                write_event("Appended", epoch=writer.epoch, start=start, end=end, outcome=outcome)
        return [(start, end) for start, end, future in appends if future.exception()]

    def resolve_append(self, epoch, sequence):
        with self.record_operation() as write_event:
            is_committed = self._client.resolve_append(self.name, epoch, sequence) == puffinwal.AppendOutcome.COMMITTED
            write_event("Resolved", epoch=epoch, start=sequence, end=sequence + 1, committed=is_committed)

    def remove_records(self, writer, is_deletion):
        fields = {"epoch": writer.epoch, "start": writer.committed_end_sequence, "deletion": is_deletion}
        with self.record_operation() as write_event:
            write_event("TruncateIntent", **fields)
            if is_deletion:
                writer.delete_log()
            else:
                writer.truncate_log(fields["start"])
            write_event("Truncated", **fields)

    def query_range(self):
        with self.record_operation() as write_event:
            log_range = self._reader.get_range()
            write_event("TailQueried", start=log_range.start_sequence, end=log_range.end_sequence)
            return log_range

    def read_records(self, kind, start, end):
        pages = self._reader.tail_records(start) if kind == "TAILING" else self._reader.replay_records(start, end)
        with self.record_operation() as write_event, pages:
            while start < end:
                page = next(pages)
                assert page[-1].batch_index + 1 == page[-1].batch_size
                for record in page:
                    assert (record.sequence, record.payload) == (start, create_payload(self.name, record.epoch, start))
                    start += 1
                for epoch in sorted({record.epoch for record in page}):
                    sequences = [record.sequence for record in page if record.epoch == epoch]
                    write_event("RecordsRead", epoch=epoch, start=sequences[0], end=sequences[-1] + 1, kind=kind)

    def read_finally(self):
        with self.open_writer() as writer, self.record_operation() as write_event:
            self.read_records("FINAL", writer.start_sequence, writer.settled_end_sequence)
            write_event("FinalReadCompleted", epoch=writer.epoch)
