// The client that is generated from gateway.proto, and the bookkeeping that a caller of Write needs.
import { fileURLToPath } from "node:url";
import grpc from "@grpc/grpc-js";
import protoLoader from "@grpc/proto-loader";

// Epochs can exceed 2^53, so 64-bit fields are decimal strings.
const definition = protoLoader.loadSync(fileURLToPath(new URL("gateway.proto", import.meta.url)), {
  longs: String,
  enums: String,
  defaults: true,
});
const RECORD_OVERHEAD_BYTES = 128;
const MAX_BATCH_RECORD_COUNT = 1000;
const MAX_BATCH_BYTES = 2 << 20;

export function connectGateway(address) {
  const { Gateway } = grpc.loadPackageDefinition(definition).puffinwal.v1;
  return new Gateway(address, grpc.credentials.createInsecure(), {
    "grpc.max_reconnect_backoff_ms": 1000,
    // These end the calls to a gateway that is silent for 20 s.
    "grpc.keepalive_time_ms": 10_000,
    "grpc.keepalive_timeout_ms": 10_000,
  });
}

/** Returns an Error with the fields of a Failure, such as its `code`. */
export function createError(failure) {
  return Object.assign(new Error(), failure);
}

/** Converts the error of a failed call. */
export function decodeStatus(status) {
  const [trailer] = status.metadata?.get("puffin-failure-bin") ?? [];
  const Failure = definition["puffinwal.v1.Failure"];
  return createError(trailer ? Failure.deserialize(trailer) : { code: "UNAVAILABLE", message: status.details ?? status.message });
}

/** Returns copies, because gRPC serializes a request after the call that sends it has returned. */
function copyPayloads(payloads) {
  // Array.from makes the holes of a sparse array undefined.
  const copies = Array.from(payloads, (payload) => {
    if (payload instanceof Uint8Array) return Buffer.from(payload);
    throw new TypeError(`A payload must be a Buffer or a Uint8Array: type=${typeof payload}`);
  });
  const payloadBytes = copies.reduce((sum, payload) => sum + payload.length, 0);
  if (copies.length < 1 || copies.length > MAX_BATCH_RECORD_COUNT || payloadBytes > MAX_BATCH_BYTES) {
    const limits = `1 to ${MAX_BATCH_RECORD_COUNT} records and at most ${MAX_BATCH_BYTES} bytes`;
    const message = `An append needs ${limits}: recordCount=${copies.length} payloadBytes=${payloadBytes}`;
    throw createError({ code: "INVALID_ARGUMENT", message });
  }
  return copies;
}

/** A Write or Consume call, whose requests are answered by id. */
export class RequestStream {
  endCause = null;
  /** Why no further request is accepted. The outcomes of earlier ones may still arrive. */
  refusalCause = null;
  #call;
  #lastRequestId = 0;
  #pendingReplies = new Map();

  constructor(call) {
    this.#call = call;
    call.on("data", (response) => this.handleResponse(response));
    call.on("error", (status) => this.handleEnd(decodeStatus(status)));
    call.on("end", () => this.handleEnd(createError({ code: "CLOSED", message: "The call has ended" })));
  }

  /** Resolves to `decode(reply)`, which runs before any later response is handled. */
  runRequest(request, decode = (reply) => reply) {
    return new Promise((resolve, reject) => {
      if (this.refusalCause) throw this.refusalCause;
      const copy = structuredClone(request);
      const requestId = String(++this.#lastRequestId);
      this.#pendingReplies.set(requestId, { resolve, reject, decode });
      this.sendRequest({ ...copy, requestId });
    });
  }

  sendRequest(request) {
    this.#call.write(request);
  }

  close() {
    this.refusalCause ??= createError({ code: "CLOSED", message: "The stream is closed" });
    this.#call.end();
  }

  handleResponse(reply) {
    const { resolve, reject, decode } = this.#pendingReplies.get(reply.requestId);
    this.#pendingReplies.delete(reply.requestId);
    if (reply.failure) reject(createError(reply.failure));
    else resolve(decode(reply));
  }

  handleEnd(cause) {
    this.endCause ??= cause;
    this.refusalCause ??= cause;
    for (const { reject } of this.#pendingReplies.values()) reject(this.endCause);
    this.#pendingReplies.clear();
  }
}

export class WriteStream extends RequestStream {
  #writers = new Map();

  constructor(gateway) {
    super(gateway.write());
  }

  openWriter(logName, fencingToken) {
    return this.runRequest({ open: { logName, fencingToken } }, ({ opened }) => {
      const writer = new Writer(this, opened);
      this.#writers.set(opened.writerId, writer);
      return writer;
    });
  }

  sendRequest(command) {
    super.sendRequest({ commands: [command] });
  }

  handleResponse({ replies, progress }) {
    replies.forEach((reply) => super.handleResponse(reply));
    for (const state of progress) {
      this.#writers.get(state.writerId).handleProgress(state);
      if (state.stop) this.#writers.delete(state.writerId);
    }
  }

  handleEnd(cause) {
    super.handleEnd(cause);
    for (const writer of this.#writers.values()) writer.handleStop(this.endCause, null);
    this.#writers.clear();
  }
}

class Writer {
  #stream;
  #nextSequence;
  #pending = [];
  #pendingBytes = 0;
  #stopCause = null;

  constructor(stream, opened) {
    this.opened = opened;
    this.#stream = stream;
    this.#nextSequence = BigInt(opened.settledEndSequence);
  }

  /**
   * Resolves to `{ sequence, outcome, cause }`, where `outcome` is COMMITTED, REJECTED or UNKNOWN.
   * Throws, and uses no sequence, if the batch is invalid or does not fit in the writer's window (QUEUE_FULL).
   * The caller may reuse the array and its buffers at once.
   */
  appendBatch(callerPayloads) {
    const payloads = copyPayloads(callerPayloads);
    const sequence = this.#nextSequence;
    const costBytes = payloads.reduce((sum, payload) => sum + payload.length + RECORD_OVERHEAD_BYTES, 0);
    const cause = this.#stopCause ?? this.#stream.refusalCause;
    if (cause) return Promise.resolve({ sequence, outcome: "REJECTED", cause });
    if (this.#pendingBytes + costBytes > Number(this.opened.windowBytes)) {
      throw createError({ code: "QUEUE_FULL", message: `The window is full: windowBytes=${this.opened.windowBytes}` });
    }
    this.#nextSequence += BigInt(payloads.length);
    this.#pendingBytes += costBytes;
    this.#stream.sendRequest({ writerId: this.opened.writerId, append: { sequence: String(sequence), payloads } });
    return new Promise((resolve) => this.#pending.push({ sequence, costBytes, resolve }));
  }

  /** Runs a WriteCommand such as `{ verifyOwnership: {} }` or `{ truncate: { startSequence } }`. */
  async runCommand(command) {
    if (this.#stopCause) throw this.#stopCause;
    const request = { ...command, writerId: this.opened.writerId };
    if (!command.close) await this.#stream.runRequest(request);
    else if (!this.#stream.refusalCause) this.#stream.sendRequest(request); // It has no reply.
  }

  handleProgress({ committedEndSequence, stop }) {
    this.#completeAppends(BigInt(committedEndSequence), "COMMITTED");
    if (stop) this.handleStop(createError(stop.cause), BigInt(stop.rejectedStartSequence));
  }

  /** Without the gateway's `rejectedStartSequence`, every pending append is unknown. */
  handleStop(cause, rejectedStartSequence) {
    this.#stopCause = cause;
    this.#completeAppends(rejectedStartSequence ?? this.#nextSequence, "UNKNOWN");
    this.#completeAppends(this.#nextSequence, "REJECTED");
  }

  #completeAppends(endSequence, outcome) {
    while (this.#pending.length > 0 && this.#pending[0].sequence < endSequence) {
      const { sequence, costBytes, resolve } = this.#pending.shift();
      this.#pendingBytes -= costBytes;
      resolve({ sequence, outcome, cause: this.#stopCause });
    }
  }
}
