# A suspended writer deletes a segment by a lost entry

Topic: recovery. Date: 2027-01-11. Result: Fixed. A writer deletes no segment between a given-up disk and its next commit.

`UnnoticedLossTest.writerWithAStaleStateAcknowledgesNothingAfterTheLossOfItsOpen` found it when the new placement changed its random timers. A reader's `getRange` timed out.

Cause: an open had replaced an empty segment, and a false statement then lost that entry. The writer was suspended, but its cleanup timer still deleted the segment, which the surviving entry listed as open.

Fix: `MetadataLogWriter.recordPossibleLoss` postpones deletions until the writer commits another entry. The cost is that an idle writer keeps obsolete segments until then. A deletion that precedes the notice of the loss still has the same effect (KI-612).
