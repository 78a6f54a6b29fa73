package io.puffinwal.cli.log;

import io.puffinwal.client.PuffinClient;
import io.puffinwal.console.ReadOnlyCommand;
import java.util.Locale;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "resolve",
    description = {
      "Print whether an append is committed or absent. Never fences.",
      "Exits with 3 if the append is undecided; 'log recover' decides it."
    },
    footer = {"%nExample:", "  puffin log resolve shard-17 --epoch 4 --sequence 1032"})
final class ResolveCommand extends SingleLogCommand implements ReadOnlyCommand {
  @Option(names = "--epoch", required = true, paramLabel = "E", description = "The writer's epoch.")
  private long epoch;

  @Option(
      names = "--sequence",
      required = true,
      paramLabel = "N",
      converter = SequenceConverter.class,
      description = "The append's sequence.")
  private long sequence;

  @Override
  void runWithClient(PuffinClient client) {
    String outcome =
        client.resolveAppend(name, epoch, sequence).join().name().toLowerCase(Locale.ROOT);
    clientOptions.printResult(Map.of("outcome", outcome), () -> outcome);
  }
}
