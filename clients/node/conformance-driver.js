// Runs the operations of ../conformance/drivers.py: one JSON line in, one JSON line out.
import { createInterface } from "node:readline";
import { promisify } from "node:util";
import { connectGateway, decodeStatus, RequestStream, WriteStream } from "./gateway.js";

const gateway = connectGateway(process.argv[2]);
const writers = [];
const appends = [];
let stream;

const callUnary = (name, request) => promisify(gateway[name]).call(gateway, request);
const convertRecord = (record) => [Number(record.sequence), record.payload.toString()];

const operations = {
  async open_writer(logName, fencingToken) {
    if (!stream || stream.endCause) stream = new WriteStream(gateway);
    const writer = await stream.openWriter(logName, fencingToken ?? undefined);
    return [writers.push(writer) - 1, Number(writer.opened.epoch), Number(writer.opened.settledEndSequence)];
  },
  submit_batch: (index, texts) => appends.push(writers[index].appendBatch(texts.map((text) => Buffer.from(text)))) - 1,
  async wait_for_outcome(index, timeoutSeconds) {
    const timeout = new Promise((resolve) => setTimeout(resolve, timeoutSeconds * 1000, { outcome: "PENDING" }).unref());
    return (await Promise.race([appends[index], timeout])).outcome;
  },
  verify_ownership: (index) => writers[index].runCommand({ verifyOwnership: {} }),
  truncate_log: (index, startSequence) => writers[index].runCommand({ truncate: { startSequence } }),
  resolve_append: async (logName, epoch, sequence) =>
    (await callUnary("resolveAppend", { logName, epoch, sequence })).outcome,
  async get_range(logName) {
    const range = await callUnary("getRange", { logName });
    return [Number(range.startSequence), Number(range.endSequence)];
  },
  async read_records(logName, startSequence, tailCount) {
    const call = gateway.readRecords({ logName, startSequence, follow: tailCount !== null });
    const records = [];
    for await (const page of call) {
      records.push(...page.records.map(convertRecord));
      if (tailCount !== null && records.length >= tailCount) break;
    }
    call.cancel();
    return records;
  },
  async consume_records(consumerName, logPrefix, isGroup, recordCount) {
    const consumer = new RequestStream(gateway.consume());
    await consumer.runRequest({ open: { consumerName, logPrefix, group: isGroup ? {} : undefined } });
    const records = [];
    while (records.length < recordCount) {
      const { events } = await consumer.runRequest({ poll: { maxWaitMillis: 1000 } });
      const pages = events.filter((event) => event.page).map((event) => event.page);
      records.push(...pages.flatMap((page) => page.records.map((record) => [page.logName, ...convertRecord(record)])));
      const lastRecords = pages.map((page) => ({ logName: page.logName, ...page.records.at(-1) }));
      await consumer.runRequest({ commit: { lastRecords } });
    }
    consumer.close();
    return records;
  },
};

for await (const line of createInterface({ input: process.stdin })) {
  const [name, ...parameters] = JSON.parse(line);
  try {
    console.log(JSON.stringify({ result: (await operations[name](...parameters)) ?? null }));
  } catch (error) {
    console.log(JSON.stringify({ code: (error.metadata ? decodeStatus(error) : error).code ?? error.stack }));
  }
}
process.exit();
