package io.puffinwal.cli.log;

import io.puffinwal.client.LogDescription;
import io.puffinwal.client.LogDescription.Epoch;
import io.puffinwal.client.LogDescription.Replica;
import io.puffinwal.client.LogDescription.ReplicaStatus;
import io.puffinwal.client.LogDescription.Segment;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.console.ReadOnlyCommand;
import io.puffinwal.console.Table;
import java.time.Instant;
import java.util.List;
import picocli.CommandLine.Command;

@Command(
    name = "describe",
    description = "Show a log's range, epochs, segments and replicas. Never fences.",
    footer = {"%nExample:", "  puffin log describe shard-17 --output json"})
final class DescribeCommand extends SingleLogCommand implements ReadOnlyCommand {
  record Result(
      String name,
      long epoch,
      long startSequence,
      long endSequence,
      int directoryPartition,
      List<Replica> directoryReplicas,
      List<Segment> segments,
      List<Epoch> epochs) {}

  @Override
  void runWithClient(PuffinClient client) {
    LogDescription description = client.describeLog(name).join();
    var result =
        new Result(
            name,
            description.range().epoch(),
            description.range().startSequenceInclusive(),
            description.range().endSequenceExclusive(),
            description.directoryPartition(),
            description.directoryReplicas(),
            description.segments(),
            description.epochs());
    clientOptions.printResult(result, () -> formatTables(result));
  }

  private static String formatTables(Result result) {
    var replicas =
        new Table(
            "PART",
            "PARTITION",
            "ZONE",
            "NODE",
            "STATUS",
            "PROMISED",
            "END",
            "COMMITTED",
            "MISSING");
    addReplicaRows(replicas, "directory", result.directoryPartition(), result.directoryReplicas());
    for (Segment segment : result.segments()) {
      String label =
          "segment %d.%d [%d, %d)"
              .formatted(
                  segment.epoch(),
                  segment.ordinal(),
                  segment.startSequenceInclusive(),
                  segment.endSequenceExclusive());
      addReplicaRows(replicas, label, segment.partition(), segment.replicas());
    }
    var range = new RangeResult(result.epoch(), result.startSequence(), result.endSequence());
    var epochs = new Table("EPOCH", "START", "OPENED", "PRINCIPAL");
    for (Epoch epoch : result.epochs()) {
      epochs.addRow(
          epoch.epoch(),
          epoch.startSequenceInclusive(),
          Instant.ofEpochMilli(epoch.openTimeMillis()),
          epoch.principal());
    }
    return range.formatTable() + "\n" + (result.epochs().isEmpty() ? "" : epochs + "\n") + replicas;
  }

  private static void addReplicaRows(
      Table table, String label, int partition, List<Replica> replicas) {
    for (Replica replica : replicas) {
      if (replica.status() == ReplicaStatus.VOTER) {
        table.addRow(
            label,
            partition,
            replica.zone(),
            replica.nodeId(),
            replica.status(),
            replica.promisedEpoch(),
            replica.end(),
            replica.commitEnd(),
            replica.missingRecordCount());
      } else {
        table.addRow(label, partition, replica.zone(), replica.nodeId(), replica.status());
      }
    }
  }
}
