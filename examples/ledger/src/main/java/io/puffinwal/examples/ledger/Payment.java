package io.puffinwal.examples.ledger;

import java.nio.ByteBuffer;
import java.util.List;

/**
 * A transfer between two accounts. Within one shard, its debit and its credit are two records of
 * one atomic batch, so no crash can separate them. Each holds the payment and then its type. A
 * payment to another shard has only the debit, which causes a {@link Credit} there.
 *
 * @param number counts the payer's payments from 0; with {@code payer} it is the idempotency key
 * @param payeeShard {@link #SAME_SHARD} or another shard
 */
record Payment(int payer, long number, int payeeShard, int payee, long amountCents) {
  static final int SAME_SHARD = -1;
  static final int SIZE_BYTES = 3 * Integer.BYTES + 2 * Long.BYTES + 1;
  private static final byte DEBIT = 'D';
  private static final byte CREDIT = 'C';

  Payment {
    if (number < 0 || amountCents <= 0) {
      throw new IllegalArgumentException(
          "number must be non-negative and amountCents positive: number=%d amountCents=%d"
              .formatted(number, amountCents));
    }
  }

  Payment(int payer, long number, int payee, long amountCents) {
    this(payer, number, SAME_SHARD, payee, amountCents);
  }

  static Payment decodeRecord(byte[] payload) {
    if (payload.length != SIZE_BYTES) {
      throw new IllegalArgumentException("Not a payment: payloadBytes=" + payload.length);
    }
    ByteBuffer record = ByteBuffer.wrap(payload);
    return new Payment(
        record.getInt(), record.getLong(), record.getInt(), record.getInt(), record.getLong());
  }

  static boolean isDebit(byte[] payload) {
    return payload[payload.length - 1] == DEBIT;
  }

  /** Returns the records of the payer's shard. The first is the debit. */
  List<byte[]> encodeBatch() {
    return payeeShard == SAME_SHARD
        ? List.of(encodeRecord(DEBIT), encodeRecord(CREDIT))
        : List.of(encodeRecord(DEBIT));
  }

  private byte[] encodeRecord(byte type) {
    return ByteBuffer.allocate(SIZE_BYTES)
        .putInt(payer)
        .putLong(number)
        .putInt(payeeShard)
        .putInt(payee)
        .putLong(amountCents)
        .put(type)
        .array();
  }
}
