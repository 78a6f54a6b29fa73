package io.puffinwal.examples.ledger;

import static java.util.Objects.requireNonNull;

import io.puffinwal.ownership.LogState;
import io.puffinwal.ownership.OwnedLog;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The accounts of one shard. The group calls it one request or record at a time. */
final class ShardState implements LogState {
  /** The balance of an account before its first payment. */
  static final long OPENING_BALANCE_CENTS = 100_000;

  enum Outcome {
    APPLIED,
    DECLINED
  }

  private record Receipt(Payment payment, Outcome outcome) {}

  private final Map<Integer, Long> balanceByAccount = new HashMap<>();

  /** A payer sends its next payment after the answer, so only the last one can be retried. */
  private final Map<Integer, Receipt> lastReceiptByPayer = new HashMap<>();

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

  @Override
  public void applyRecord(long sequence, byte[] payload) {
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
  }
}
