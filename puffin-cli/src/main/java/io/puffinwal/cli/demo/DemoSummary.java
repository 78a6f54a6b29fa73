package io.puffinwal.cli.demo;

import io.puffinwal.console.Table;

/**
 * The result of a demo whose checks all passed.
 *
 * @param acknowledgedCount appends that the killed writer saw committed
 * @param recoveredCount appends that it had in flight and that the takeover settled as committed
 * @param verifiedCount records compared byte for byte, the new owner's included
 */
record DemoSummary(
    int logCount,
    long acknowledgedCount,
    long recoveredCount,
    long takeoverMillis,
    long verifiedCount,
    long repairMillis,
    long truncatedCount) {

  Table formatTable() {
    return new Table()
        .addRow()
        .addRow(
            "Acknowledged to the killed writer",
            "%,d records in %d logs".formatted(acknowledgedCount, logCount))
        .addRow("In flight, settled as committed", "%,d records".formatted(recoveredCount))
        .addRow("Takeover of all logs, one zone down", takeoverMillis + " ms")
        .addRow("Verified byte for byte", "%,d records, twice".formatted(verifiedCount))
        .addRow("Zone restart and repair", repairMillis + " ms")
        .addRow("Truncated", "%,d records".formatted(truncatedCount))
        .addRow("Result", "PASSED: no acknowledged record was lost or changed");
  }
}
