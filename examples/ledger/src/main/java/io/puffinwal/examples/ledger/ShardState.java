package io.puffinwal.examples.ledger;

import io.puffinwal.client.LogReader;
import io.puffinwal.client.LogRecord;
import io.puffinwal.client.RecordIterator;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The accounts of one shard: a deterministic function of the shard's log. Not thread-safe.
 *
 * <pre>
 * payment record:  'P' payment
 * snapshot record: 'R' receiptCount:int (payment isApplied:byte)* account*
 * snapshot record without receipts: 'S' account*
 * payment: payer:int number:long payee:int amountCents:long
 * account: accountId:int balanceCents:long paymentCount:long
 * </pre>
 *
 * <p>A snapshot is one record, which limits a shard to about 100,000 accounts.
 */
final class ShardState {
  /** The balance of an account before its first payment. */
  static final long OPENING_BALANCE_CENTS = 100_000;

  private static final byte PAYMENT_TYPE = 'P';
  private static final byte SNAPSHOT_TYPE = 'R';
  private static final byte ACCOUNT_SNAPSHOT_TYPE = 'S';
  static final int MAX_RECEIPT_COUNT = 3_000;
  private static final int PAYMENT_BYTES = 2 * Integer.BYTES + 2 * Long.BYTES;
  private static final int ACCOUNT_BYTES = Integer.BYTES + 2 * Long.BYTES;

  record Account(long balanceCents, long paymentCount) {}

  record Receipt(Payment payment, PaymentOutcome outcome) {}

  private record PaymentKey(int payer, long number) {}

  private final SortedMap<Integer, Account> accounts = new TreeMap<>();

  /** The latest payments, oldest first. */
  private final Map<PaymentKey, Receipt> receipts = new LinkedHashMap<>();

  /** Rebuilds the state from a range that starts at sequence 0 or at a snapshot. */
  static ShardState replayLog(LogReader reader, long startSequence, long endSequence) {
    var state = new ShardState();
    try (RecordIterator records = reader.iterateRecords(startSequence, endSequence)) {
      records.forEachRemaining(state::applyRecord);
    }
    return state;
  }

  static byte[] encodePayment(Payment payment) {
    return putPayment(ByteBuffer.allocate(1 + PAYMENT_BYTES).put(PAYMENT_TYPE), payment).array();
  }

  /** Returns the payment in {@code payload}, or empty if it is a snapshot. */
  static Optional<Payment> decodePayment(byte[] payload) {
    ByteBuffer record = ByteBuffer.wrap(payload);
    return record.get() == PAYMENT_TYPE ? Optional.of(readPayment(record)) : Optional.empty();
  }

  private static ByteBuffer putPayment(ByteBuffer buffer, Payment payment) {
    return buffer
        .putInt(payment.payer())
        .putLong(payment.number())
        .putInt(payment.payee())
        .putLong(payment.amountCents());
  }

  private static Payment readPayment(ByteBuffer buffer) {
    return new Payment(buffer.getInt(), buffer.getLong(), buffer.getInt(), buffer.getLong());
  }

  byte[] encodeSnapshot() {
    ByteBuffer buffer =
        ByteBuffer.allocate(
                1
                    + Integer.BYTES
                    + receipts.size() * (PAYMENT_BYTES + 1)
                    + accounts.size() * ACCOUNT_BYTES)
            .put(SNAPSHOT_TYPE)
            .putInt(receipts.size());
    for (Receipt receipt : receipts.values()) {
      putPayment(buffer, receipt.payment())
          .put((byte) (receipt.outcome() == PaymentOutcome.APPLIED ? 1 : 0));
    }
    accounts.forEach(
        (id, account) ->
            buffer.putInt(id).putLong(account.balanceCents()).putLong(account.paymentCount()));
    return buffer.array();
  }

  SortedMap<Integer, Account> getAccounts() {
    return Collections.unmodifiableSortedMap(accounts);
  }

  /** Returns the receipt of a recent payment with the same payer and number. */
  Optional<Receipt> findReceipt(Payment payment) {
    return Optional.ofNullable(receipts.get(new PaymentKey(payment.payer(), payment.number())));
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
    return addReceipt(payment, movedCents > 0).outcome();
  }

  private Receipt addReceipt(Payment payment, boolean isApplied) {
    var receipt =
        new Receipt(payment, isApplied ? PaymentOutcome.APPLIED : PaymentOutcome.DECLINED);
    receipts.put(new PaymentKey(payment.payer(), payment.number()), receipt);
    if (receipts.size() > MAX_RECEIPT_COUNT) {
      receipts.remove(receipts.keySet().iterator().next());
    }
    return receipt;
  }

  private void restoreSnapshot(ByteBuffer record, int receiptCount) {
    receipts.clear();
    for (int index = 0; index < receiptCount; index++) {
      addReceipt(readPayment(record), record.get() == 1);
    }
    accounts.clear();
    while (record.hasRemaining()) {
      accounts.put(record.getInt(), new Account(record.getLong(), record.getLong()));
    }
  }

  Account getAccount(int id) {
    return accounts.getOrDefault(id, new Account(OPENING_BALANCE_CENTS, 0));
  }

  void applyRecord(LogRecord logRecord) {
    ByteBuffer record = ByteBuffer.wrap(logRecord.payload());
    byte type = record.get();
    switch (type) {
      case PAYMENT_TYPE -> applyPayment(readPayment(record));
      case SNAPSHOT_TYPE -> restoreSnapshot(record, record.getInt());
      case ACCOUNT_SNAPSHOT_TYPE -> restoreSnapshot(record, 0);
      default -> throw new IllegalArgumentException("Not a ledger record: type=" + type);
    }
  }
}
