"""Prints the ledger's large payments as they commit. Several instances divide the shards."""

import argparse
import struct
import sys
import time

import puffinwal

# The layout of Payment.java. The type D marks the debit, which every payment has.
PAYMENT = struct.Struct(">iqiiqc")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--gateway", default="127.0.0.1:7500", help="HOST:PORT or unix:PATH")
    parser.add_argument("--min-cents", type=int, default=2000)
    arguments = parser.parse_args()

    with puffinwal.Client(arguments.gateway) as client, join_group(client) as group:
        while True:
            events = group.poll_events(max_wait=1)
            for page in events:
                if isinstance(page, puffinwal.LogPage):
                    print_large_payments(page, arguments.min_cents)
            group.commit_events(events)


def join_group(client: puffinwal.Client) -> puffinwal.ConsumerGroup:
    """Waits for the end of an outage, as a running instance does by itself."""
    while True:
        try:
            return client.join_group("fraud", "ledger/")
        except puffinwal.UnavailableError as error:
            print("Waiting for the cluster:", error, file=sys.stderr)
            time.sleep(1)


def print_large_payments(page: puffinwal.LogPage, min_cents: int) -> None:
    for record in page.records:
        if record.payload.endswith(b"D"):
            payer, number, _, _, cents, _ = PAYMENT.unpack(record.payload)
            if cents >= min_cents:
                # A crash before the commit repeats the line, with the same log name and sequence.
                print(page.log_name, record.sequence, f"payer={payer} number={number} cents={cents}", flush=True)


if __name__ == "__main__":
    main()
