package io.puffinwal.examples.ledger;

import static java.util.Objects.requireNonNull;

import io.puffinwal.ownership.LogState;
import io.puffinwal.ownership.OwnedLog;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** The accounts of one shard. The group calls it one request or record at a time. */
final class ShardState implements LogState {
  /** The balance of an account before its first payment. */
  static final long OPENING_BALANCE_CENTS = 100_000;

  enum Outcome {
    APPLIED,
    DECLINED
  }

  /** A debit whose credit is not known to have committed, and a bound of its timestamp. */
  record OutboxEntry(long debitSequence, Payment payment, long causeMillis) {}

  private record Receipt(Payment payment, Outcome outcome) {}

  private final Map<Integer, Long> balanceByAccount = new HashMap<>();

  /** A payer sends its next payment after the answer, so only the last one can be retried. */
  private final Map<Integer, Receipt> lastReceiptByPayer = new HashMap<>();

  /** The applied payments to other shards, by the sequence of their debit. */
  private final NavigableMap<Long, Payment> outbox = new TreeMap<>();

  private final Map<Integer, Long> lastDebitSequenceBySourceShard = new HashMap<>();

  /** Keeps a retry from appending a payment that is still pending. It is not part of the state. */
  private final Map<Integer, CompletableFuture<?>> appendByPayer = new HashMap<>();

  long getBalanceCents(int account) {
    return balanceByAccount.getOrDefault(account, OPENING_BALANCE_CENTS);
  }

  /** Appends the payer's next payment, or repeats the outcome of its last one. */
  CompletableFuture<Outcome> submitPayment(Payment payment, OwnedLog log) {
    CompletableFuture<?> append = appendByPayer.get(payment.payer());
    if (append != null) {
      return append.thenCompose(sequence -> submitPayment(payment, log));
    }
    Receipt last = lastReceiptByPayer.get(payment.payer());
    if (last != null && last.payment().equals(payment)) {
      return CompletableFuture.completedFuture(last.outcome());
    }
    long nextNumber = last == null ? 0 : last.payment().number() + 1;
    if (payment.number() != nextNumber) {
      throw new IllegalArgumentException(
          "The number is used or out of order: %s nextNumber=%d".formatted(payment, nextNumber));
    }
    append = log.appendBatch(payment.encodeBatch());
    appendByPayer.put(payment.payer(), append);
    return append.thenApply(sequence -> getLastOutcome(payment.payer()));
  }

  Optional<OutboxEntry> findOutboxEntry(OwnedLog log) {
    return Optional.ofNullable(outbox.firstEntry())
        .map(
            first ->
                new OutboxEntry(first.getKey(), first.getValue(), log.getLastTimestampMillis()));
  }

  /**
   * Appends a record that another shard's record has caused, and returns a bound of its timestamp.
   * It is not dated before its cause, so a restore to any time neither creates nor loses money.
   */
  CompletableFuture<Long> appendEffect(byte[] payload, long causeMillis, OwnedLog log) {
    log.raiseTimestamp(causeMillis);
    return log.appendRecord(payload).thenApply(sequence -> log.getLastTimestampMillis());
  }

  @Override
  public void applyRecord(long sequence, byte[] payload) {
    if (Credit.isCredit(payload)) {
      applyCredit(Credit.decodeRecord(payload));
    } else if (Credit.isDelivery(payload)) {
      outbox.remove(Credit.decodeDelivery(payload));
    } else {
      applyPayment(sequence, payload);
    }
  }

  private void applyCredit(Credit credit) {
    if (credit.debitSequence()
        > lastDebitSequenceBySourceShard.getOrDefault(credit.sourceShard(), -1L)) {
      lastDebitSequenceBySourceShard.put(credit.sourceShard(), credit.debitSequence());
      balanceByAccount.put(credit.payee(), getBalanceCents(credit.payee()) + credit.amountCents());
    }
  }

  private void applyPayment(long sequence, byte[] payload) {
    Payment payment = Payment.decodeRecord(payload);
    boolean isDebit = Payment.isDebit(payload);
    if (isDebit) {
      boolean isCovered = payment.amountCents() <= getBalanceCents(payment.payer());
      lastReceiptByPayer.put(
          payment.payer(), new Receipt(payment, isCovered ? Outcome.APPLIED : Outcome.DECLINED));
      appendByPayer.remove(payment.payer());
    }
    if (getLastOutcome(payment.payer()) == Outcome.APPLIED) {
      int account = isDebit ? payment.payer() : payment.payee();
      long changeCents = isDebit ? -payment.amountCents() : payment.amountCents();
      balanceByAccount.put(account, getBalanceCents(account) + changeCents);
      if (payment.payeeShard() != Payment.SAME_SHARD) {
        outbox.put(sequence, payment);
      }
    }
  }

  private Outcome getLastOutcome(int payer) {
    return requireNonNull(lastReceiptByPayer.get(payer)).outcome();
  }

  @Override
  public void writeSnapshot(DataOutputStream output) throws IOException {
    output.writeInt(balanceByAccount.size());
    for (Map.Entry<Integer, Long> account : balanceByAccount.entrySet()) {
      output.writeInt(account.getKey());
      output.writeLong(account.getValue());
    }
    output.writeInt(lastReceiptByPayer.size());
    for (Receipt receipt : lastReceiptByPayer.values()) {
      output.write(receipt.payment().encodeBatch().get(0));
      output.writeUTF(receipt.outcome().name());
    }
    output.writeInt(outbox.size());
    for (Map.Entry<Long, Payment> entry : outbox.entrySet()) {
      output.writeLong(entry.getKey());
      output.write(entry.getValue().encodeBatch().get(0));
    }
    output.writeInt(lastDebitSequenceBySourceShard.size());
    for (Map.Entry<Integer, Long> source : lastDebitSequenceBySourceShard.entrySet()) {
      output.writeInt(source.getKey());
      output.writeLong(source.getValue());
    }
  }

  @Override
  public void loadSnapshot(DataInputStream input) throws IOException {
    for (int remainingCount = input.readInt(); remainingCount > 0; remainingCount--) {
      balanceByAccount.put(input.readInt(), input.readLong());
    }
    for (int remainingCount = input.readInt(); remainingCount > 0; remainingCount--) {
      Payment payment = Payment.decodeRecord(input.readNBytes(Payment.SIZE_BYTES));
      lastReceiptByPayer.put(
          payment.payer(), new Receipt(payment, Outcome.valueOf(input.readUTF())));
    }
    for (int remainingCount = input.readInt(); remainingCount > 0; remainingCount--) {
      outbox.put(input.readLong(), Payment.decodeRecord(input.readNBytes(Payment.SIZE_BYTES)));
    }
    for (int remainingCount = input.readInt(); remainingCount > 0; remainingCount--) {
      lastDebitSequenceBySourceShard.put(input.readInt(), input.readLong());
    }
  }
}
