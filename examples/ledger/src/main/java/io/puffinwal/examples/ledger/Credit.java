package io.puffinwal.examples.ledger;

import java.nio.ByteBuffer;

/**
 * The effect of the debit at {@code debitSequence} of another shard. That shard sends its credits
 * one at a time and in order, so the sequence is the idempotency key.
 */
record Credit(int sourceShard, long debitSequence, int payee, long amountCents) {
  private static final int SIZE_BYTES = 2 * Integer.BYTES + 2 * Long.BYTES + 1;

  // Like a payment's records, each ends with its type.
  private static final byte CREDIT = 'R';
  private static final byte DELIVERY = 'S';

  static boolean isCredit(byte[] payload) {
    return payload[payload.length - 1] == CREDIT;
  }

  static Credit decodeRecord(byte[] payload) {
    ByteBuffer record = ByteBuffer.wrap(payload);
    return new Credit(record.getInt(), record.getLong(), record.getInt(), record.getLong());
  }

  byte[] encodeRecord() {
    return ByteBuffer.allocate(SIZE_BYTES)
        .putInt(sourceShard)
        .putLong(debitSequence)
        .putInt(payee)
        .putLong(amountCents)
        .put(CREDIT)
        .array();
  }

  /** Returns the source shard's record which states that the credit has committed. */
  static byte[] encodeDelivery(long debitSequence) {
    return ByteBuffer.allocate(Long.BYTES + 1).putLong(debitSequence).put(DELIVERY).array();
  }

  static boolean isDelivery(byte[] payload) {
    return payload[payload.length - 1] == DELIVERY;
  }

  /** Returns the sequence of the debit. */
  static long decodeDelivery(byte[] payload) {
    return ByteBuffer.wrap(payload).getLong();
  }
}
