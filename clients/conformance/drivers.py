"""One set of operations on each client. Writers and appends are indexes, and a failure is a Failure.Code name."""

import asyncio
import inspect
import json
import re
import subprocess
from concurrent.futures import Future

from processes import HOME

import puffinwal
import puffinwal.aio


class OperationError(Exception):
    pass


class NodeDriver:
    def __init__(self, address):
        command = ["node", HOME / "clients/node/conformance-driver.js", address]
        self._process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

    def run_operation(self, name, *parameters):
        print(json.dumps([name, *parameters]), file=self._process.stdin, flush=True)
        response = json.loads(self._process.stdout.readline())
        if "code" in response:
            raise OperationError(response["code"])
        return response["result"]

    def close(self):
        self._process.kill()
        self._process.communicate()


async def get_result(value):
    """Lets one coroutine call both forms of the Python client."""
    if isinstance(value, Future):
        value = asyncio.wrap_future(value)
    return await value if inspect.isawaitable(value) else value


class PythonDriver:
    def __init__(self, client):
        self._client = client
        self._runner = asyncio.Runner()
        self._writers = []
        self._appends = []

    def run_operation(self, name, *parameters):
        try:
            return self._runner.run(getattr(self, name)(*parameters))
        except puffinwal.PuffinError as error:
            words = re.findall("[A-Z][a-z]+", type(error).__name__.removesuffix("Error"))
            raise OperationError("_".join(words).upper()) from error
        except ValueError as error:
            raise OperationError("INVALID_ARGUMENT") from error

    def close(self):
        self._client.close()
        self._runner.close()

    async def open_writer(self, log_name, fencing_token):
        writer = await get_result(self._client.open_writer(log_name, fencing_token))
        self._writers.append(writer)
        return [len(self._writers) - 1, writer.epoch, writer.settled_end_sequence]

    async def submit_batch(self, index, texts):
        try:
            outcome = self._writers[index].submit_batch([text.encode() for text in texts])
        except puffinwal.AppendRejectedError as error:
            outcome = Future()
            outcome.set_exception(error)
        self._appends.append(asyncio.wrap_future(outcome))
        return len(self._appends) - 1

    async def wait_for_outcome(self, index, timeout):
        try:
            await asyncio.wait_for(asyncio.shield(self._appends[index]), timeout)
        except TimeoutError:
            return "PENDING"
        except puffinwal.AppendRejectedError:
            return "REJECTED"
        except puffinwal.OutcomeUnknownError:
            return "UNKNOWN"
        return "COMMITTED"

    async def verify_ownership(self, index):
        await get_result(self._writers[index].verify_ownership())

    async def truncate_log(self, index, start_sequence):
        await get_result(self._writers[index].truncate_log(start_sequence))

    async def resolve_append(self, log_name, epoch, sequence):
        return (await get_result(self._client.resolve_append(log_name, epoch, sequence))).name

    async def get_range(self, log_name):
        log_range = await get_result(self._client.open_reader(log_name).get_range())
        return [log_range.start_sequence, log_range.end_sequence]

    async def read_records(self, log_name, start_sequence, tail_count):
        reader = self._client.open_reader(log_name)
        pages = reader.replay_records(start_sequence) if tail_count is None else reader.tail_records(start_sequence)
        take_page = anext if isinstance(pages, puffinwal.aio.PageIterator) else next
        records = []
        while (tail_count is None or len(records) < tail_count) and (page := await get_result(take_page(pages, None))):
            records += [[record.sequence, record.payload.decode()] for record in page]
        pages.close()
        return records

    async def consume_records(self, consumer_name, log_prefix, is_group, record_count):
        if is_group:
            consumer = await get_result(self._client.join_group(consumer_name, log_prefix))
            poll_events, commit_events = consumer.poll_events, consumer.commit_events
        else:
            consumer = await get_result(self._client.open_consumer(consumer_name, log_prefix))
            poll_events, commit_events = consumer.poll_pages, consumer.commit_pages
        records = []
        while len(records) < record_count:
            events = await get_result(poll_events(1))
            for page in events:
                if isinstance(page, puffinwal.LogPage):
                    records += [[page.log_name, record.sequence, record.payload.decode()] for record in page.records]
            await get_result(commit_events(events))
        await get_result(consumer.close())
        return records


DRIVER_FACTORIES = {
    "blocking": lambda address: PythonDriver(puffinwal.Client(address)),
    "asyncio": lambda address: PythonDriver(puffinwal.aio.Client(address)),
    "node": NodeDriver,
}
