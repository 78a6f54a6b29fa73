package io.puffinwal.examples.ledger;

/** The final answer to one submission of a payment. */
enum PaymentOutcome {
  /** This submission is committed, and moved the money. */
  APPLIED,
  /** This submission is committed, and the payer's balance was insufficient. */
  DECLINED,
  /** An earlier submission of this payment is committed. */
  DUPLICATE,
  /** This submission never takes effect. Submit the payment to the shard's current owner. */
  ABSENT
}
