// Usage: node example.js ADDRESS LOG_NAME. Takes the log over, appends a batch, and prints all records.
import { connectGateway, WriteStream } from "./gateway.js";

const [address, logName] = process.argv.slice(2);
const gateway = connectGateway(address);
const stream = new WriteStream(gateway);

const writer = await stream.openWriter(logName);
const { sequence, outcome } = await writer.appendBatch([Buffer.from("debit"), Buffer.from("credit")]);
console.log(`sequence=${sequence} outcome=${outcome}`);

for await (const page of gateway.readRecords({ logName, startSequence: writer.opened.startSequence })) {
  for (const record of page.records) console.log(record.sequence, record.payload.toString());
}
stream.close();
