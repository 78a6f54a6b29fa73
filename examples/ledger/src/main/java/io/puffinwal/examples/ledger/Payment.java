package io.puffinwal.examples.ledger;

import java.nio.ByteBuffer;

/**
 * A transfer between two accounts of one shard. It is one record, so no crash can separate its
 * debit from its credit.
 *
 * @param number counts the payer's payments from 0; with {@code payer} it is the idempotency key
 */
record Payment(int payer, long number, int payee, long amountCents) {
  static final int SIZE_BYTES = 2 * Integer.BYTES + 2 * Long.BYTES;

  Payment {
    if (number < 0 || amountCents <= 0) {
      throw new IllegalArgumentException(
          "number must be non-negative and amountCents positive: number=%d amountCents=%d"
              .formatted(number, amountCents));
    }
  }

  static Payment decodeRecord(byte[] payload) {
    if (payload.length != SIZE_BYTES) {
      throw new IllegalArgumentException("Not a payment: payloadBytes=" + payload.length);
    }
    ByteBuffer record = ByteBuffer.wrap(payload);
    return new Payment(record.getInt(), record.getLong(), record.getInt(), record.getLong());
  }

  byte[] encodeRecord() {
    return ByteBuffer.allocate(SIZE_BYTES)
        .putInt(payer)
        .putLong(number)
        .putInt(payee)
        .putLong(amountCents)
        .array();
  }
}
