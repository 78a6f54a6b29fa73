package io.puffinwal.cli.consumer;

import static java.util.Objects.requireNonNullElse;

import io.puffinwal.client.ConsumerCursor;
import io.puffinwal.client.ConsumerInfo;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.console.ClientOptions;
import io.puffinwal.console.ReadOnlyCommand;
import io.puffinwal.console.Table;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "list",
    description = {
      "Show each consumer with its lag. Never fences.",
      "LAG counts the records that it has not committed, and HELD the truncated ones among them."
    },
    footer = {"%nExample:", "  puffin consumer list --output json"})
final class ListCommand implements Runnable, ReadOnlyCommand {
  @Mixin private ClientOptions clientOptions;

  @Override
  public void run() {
    List<ConsumerSummary> summaries = new ArrayList<>();
    CompletionException failure = null;
    try (PuffinClient client = clientOptions.createClientBuilder().build()) {
      Map<String, List<ConsumerInfo>> consumersByPrefix =
          client.listConsumers().join().stream()
              .collect(Collectors.groupingBy(ConsumerInfo::logPrefix));
      for (List<ConsumerInfo> consumers : consumersByPrefix.values()) {
        CompletableFuture<Map<String, List<ConsumerCursor>>> cursorsByName =
            client
                .listPrefixCursors(consumers.getFirst().logPrefix())
                .thenApply(
                    cursors ->
                        cursors.stream()
                            .collect(Collectors.groupingBy(ConsumerCursor::consumerName)));
        for (ConsumerInfo consumer : consumers) {
          try {
            List<ConsumerCursor> cursors = cursorsByName.join().get(consumer.name());
            // Only its own query tells an expired consumer from one without logs.
            summaries.add(
                ConsumerSummary.sumCursors(
                    consumer,
                    cursors != null
                        ? cursors
                        : client.listConsumerCursors(consumer.name()).join()));
          } catch (CompletionException e) {
            summaries.add(
                new ConsumerSummary(consumer.name(), consumer.logPrefix(), null, null, null));
            failure = e;
          }
        }
      }
    }
    summaries.sort(Comparator.comparing(ConsumerSummary::name));
    clientOptions.printResult(summaries, () -> formatTable(summaries));
    if (failure != null) {
      throw failure;
    }
  }

  private static Table formatTable(List<ConsumerSummary> summaries) {
    var table = new Table("CONSUMER", "PREFIX", "LOGS", "LAG", "HELD");
    for (ConsumerSummary summary : summaries) {
      table.addRow(
          summary.name(),
          summary.logPrefix(),
          requireNonNullElse(summary.logCount(), "?"),
          requireNonNullElse(summary.lagRecordCount(), "?"),
          requireNonNullElse(summary.heldRecordCount(), "?"));
    }
    return table;
  }
}
