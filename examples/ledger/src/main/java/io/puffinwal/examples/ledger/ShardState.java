package io.puffinwal.examples.ledger;

import io.puffinwal.client.LogReader;
import io.puffinwal.client.LogRecord;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The accounts of one shard: a deterministic function of the shard's log. Not thread-safe.
 *
 * <pre>
 * payment record:  'P' payer:int number:long payee:int amountCents:long
 * snapshot record: 'S' (accountId:int balanceCents:long paymentCount:long)*
 * </pre>
 *
 * <p>A snapshot is one record, which limits a shard to about 100,000 accounts.
 */
final class ShardState {
  /** The balance of an account before its first payment. */
  static final long OPENING_BALANCE_CENTS = 100_000;

  private static final byte PAYMENT_TYPE = 'P';
  private static final byte SNAPSHOT_TYPE = 'S';
  private static final int PAYMENT_BYTES = 1 + 2 * Integer.BYTES + 2 * Long.BYTES;
  private static final int ACCOUNT_BYTES = Integer.BYTES + 2 * Long.BYTES;
  private static final int PAGE_BYTES = 1 << 20;

  record Account(long balanceCents, long paymentCount) {}

  private final SortedMap<Integer, Account> accounts = new TreeMap<>();

  /** Rebuilds the state from a range that starts at sequence 0 or at a snapshot. */
  static ShardState replayLog(LogReader reader, long startSequence, long endSequence) {
    var state = new ShardState();
    long nextSequence = startSequence;
    while (nextSequence < endSequence) {
      List<LogRecord> records = reader.readRecords(nextSequence, endSequence, PAGE_BYTES).join();
      records.forEach(record -> state.applyRecord(ByteBuffer.wrap(record.payload())));
      nextSequence += records.size();
    }
    return state;
  }

  static byte[] encodePayment(Payment payment) {
    return ByteBuffer.allocate(PAYMENT_BYTES)
        .put(PAYMENT_TYPE)
        .putInt(payment.payer())
        .putLong(payment.number())
        .putInt(payment.payee())
        .putLong(payment.amountCents())
        .array();
  }

  byte[] encodeSnapshot() {
    ByteBuffer buffer = ByteBuffer.allocate(1 + accounts.size() * ACCOUNT_BYTES).put(SNAPSHOT_TYPE);
    accounts.forEach(
        (id, account) ->
            buffer.putInt(id).putLong(account.balanceCents()).putLong(account.paymentCount()));
    return buffer.array();
  }

  SortedMap<Integer, Account> getAccounts() {
    return Collections.unmodifiableSortedMap(accounts);
  }

  boolean containsPayment(Payment payment) {
    return payment.number() < getAccount(payment.payer()).paymentCount();
  }

  /**
   * Applies the payer's next payment, and returns APPLIED or DECLINED.
   *
   * @throws IllegalArgumentException if it is not the next one; the state is then unchanged
   */
  PaymentOutcome applyPayment(Payment payment) {
    Account payer = getAccount(payment.payer());
    if (payment.number() != payer.paymentCount()) {
      throw new IllegalArgumentException(
          "Payment is out of order: %s expectedNumber=%d".formatted(payment, payer.paymentCount()));
    }
    long movedCents = payment.amountCents() <= payer.balanceCents() ? payment.amountCents() : 0;
    accounts.put(
        payment.payer(), new Account(payer.balanceCents() - movedCents, payer.paymentCount() + 1));
    Account payee = getAccount(payment.payee());
    accounts.put(
        payment.payee(), new Account(payee.balanceCents() + movedCents, payee.paymentCount()));
    return movedCents > 0 ? PaymentOutcome.APPLIED : PaymentOutcome.DECLINED;
  }

  private Account getAccount(int id) {
    return accounts.getOrDefault(id, new Account(OPENING_BALANCE_CENTS, 0));
  }

  private void applyRecord(ByteBuffer record) {
    byte type = record.get();
    switch (type) {
      case PAYMENT_TYPE ->
          applyPayment(
              new Payment(record.getInt(), record.getLong(), record.getInt(), record.getLong()));
      case SNAPSHOT_TYPE -> {
        accounts.clear();
        while (record.hasRemaining()) {
          accounts.put(record.getInt(), new Account(record.getLong(), record.getLong()));
        }
      }
      default -> throw new IllegalArgumentException("Not a ledger record: type=" + type);
    }
  }
}
