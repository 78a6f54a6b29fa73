package io.puffinwal.examples.ledger;

import io.puffinwal.client.LogReader;
import io.puffinwal.client.LogRecord;
import io.puffinwal.client.RecordIterator;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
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
 * further accounts of the next snapshot record: 'A' account*
 * payment: payer:int number:long payee:int amountCents:long
 * account: accountId:int balanceCents:long paymentCount:long
 * </pre>
 *
 * <p>Accounts are never removed, so a snapshot changes nothing in a state that has applied every
 * earlier record. That also holds for one whose last records a takeover has rejected.
 */
final class ShardState {
  /** The balance of an account before its first payment. */
  static final long OPENING_BALANCE_CENTS = 100_000;

  private static final byte PAYMENT_TYPE = 'P';
  private static final byte SNAPSHOT_TYPE = 'R';
  private static final byte ACCOUNT_SNAPSHOT_TYPE = 'S';
  private static final byte SNAPSHOT_PART_TYPE = 'A';
  static final int MAX_RECEIPT_COUNT = 3_000;

  /** With {@link #MAX_RECEIPT_COUNT} receipts, this many accounts fit in a record of 2 MiB. */
  static final int MAX_ACCOUNTS_PER_RECORD = 100_000;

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

  /** Returns the records of a snapshot. A replay can start at the first once all are committed. */
  List<byte[]> encodeSnapshot() {
    List<byte[]> records = new ArrayList<>();
    Iterator<Map.Entry<Integer, Account>> entries = accounts.entrySet().iterator();
    int remainingCount = accounts.size();
    for (; remainingCount > MAX_ACCOUNTS_PER_RECORD; remainingCount -= MAX_ACCOUNTS_PER_RECORD) {
      ByteBuffer part = ByteBuffer.allocate(1 + MAX_ACCOUNTS_PER_RECORD * ACCOUNT_BYTES);
      fillWithAccounts(part.put(SNAPSHOT_PART_TYPE), entries);
      records.add(part.array());
    }
    ByteBuffer buffer =
        ByteBuffer.allocate(
                1
                    + Integer.BYTES
                    + receipts.size() * (PAYMENT_BYTES + 1)
                    + remainingCount * ACCOUNT_BYTES)
            .put(SNAPSHOT_TYPE)
            .putInt(receipts.size());
    for (Receipt receipt : receipts.values()) {
      putPayment(buffer, receipt.payment())
          .put((byte) (receipt.outcome() == PaymentOutcome.APPLIED ? 1 : 0));
    }
    fillWithAccounts(buffer, entries);
    records.add(buffer.array());
    return records;
  }

  private static void fillWithAccounts(
      ByteBuffer buffer, Iterator<Map.Entry<Integer, Account>> entries) {
    while (buffer.hasRemaining()) {
      Map.Entry<Integer, Account> entry = entries.next();
      Account account = entry.getValue();
      buffer.putInt(entry.getKey()).putLong(account.balanceCents()).putLong(account.paymentCount());
    }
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
    restoreAccounts(record);
  }

  private void restoreAccounts(ByteBuffer record) {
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
      case SNAPSHOT_PART_TYPE -> restoreAccounts(record);
      default -> throw new IllegalArgumentException("Not a ledger record: type=" + type);
    }
  }
}
