package io.puffinwal.cli.consumer;

import io.puffinwal.client.ConsumerCursor;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.console.ClientOptions;
import io.puffinwal.console.ReadOnlyCommand;
import io.puffinwal.console.Table;
import java.util.Comparator;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "describe",
    description = "Show a consumer's cursor in each log, the greatest lag first. Never fences.",
    footer = {"%nExample:", "  puffin consumer describe warehouse"})
final class DescribeCommand implements Runnable, ReadOnlyCommand {
  record Row(
      String log, long cursor, long endSequence, long lagRecordCount, long heldRecordCount) {}

  @Parameters(paramLabel = "NAME", description = "The consumer's name.")
  private String name;

  @Mixin private ClientOptions clientOptions;

  @Override
  public void run() {
    try (PuffinClient client = clientOptions.createClientBuilder().build()) {
      List<Row> rows =
          client.listConsumerCursors(name).join().stream()
              .map(DescribeCommand::createRow)
              .sorted(Comparator.comparingLong(Row::lagRecordCount).reversed())
              .toList();
      clientOptions.printResult(rows, () -> formatTable(rows));
    }
  }

  private static Row createRow(ConsumerCursor cursor) {
    return new Row(
        cursor.logName(),
        cursor.sequence(),
        cursor.endSequence(),
        cursor.getLagRecordCount(),
        cursor.getHeldRecordCount());
  }

  private static Table formatTable(List<Row> rows) {
    var table = new Table("LOG", "CURSOR", "END", "LAG", "HELD");
    for (Row row : rows) {
      table.addRow(
          row.log(), row.cursor(), row.endSequence(), row.lagRecordCount(), row.heldRecordCount());
    }
    return table;
  }
}
