package io.puffinwal.cli.backup;

import io.puffinwal.backup.Backup;
import io.puffinwal.backup.HeadHash;
import io.puffinwal.backup.Verification;
import io.puffinwal.backup.store.ObjectStore;
import io.puffinwal.console.CommandException;
import io.puffinwal.console.ExitCodes;
import io.puffinwal.console.OutputOptions;
import io.puffinwal.console.ReadOnlyCommand;
import io.puffinwal.protocol.text.Units;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "verify",
    description = {
      "Check every object and chain, in all timelines unless --timeline selects one. Needs no"
          + " cluster.",
      "Exits with 1 if an object is altered, missing or out of order. Otherwise it prints a head"
          + " hash. Keep that elsewhere, and pass it later to prove that history is unchanged."
    },
    footer = {
      "%nExample:",
      "  puffin backup verify --store s3://bucket/ledger --head \"$(cat last-audit.txt)\""
    })
final class VerifyCommand implements Callable<Integer>, ReadOnlyCommand {
  record TimelineResult(
      int timeline,
      @Nullable String head,
      @Nullable String expiryTime,
      Map<String, Long> lateRecords) {}

  /** {@code head} is that of the last of {@code timelines}. */
  record Result(@Nullable String head, List<TimelineResult> timelines, List<String> problems) {}

  @Option(
      names = "--head",
      paramLabel = "HASH",
      description = "A head hash of an earlier verification. May be repeated.")
  private List<String> headTexts = new ArrayList<>();

  @Option(
      names = "--retention",
      paramLabel = "DURATION",
      description = "With --head, accept that history older than this has expired. Default: none.")
  private @Nullable Duration retention;

  @Mixin private StoreOptions storeOptions;
  @Mixin private OutputOptions outputOptions;

  @Override
  public Integer call() throws IOException {
    List<HeadHash> heads = headTexts.stream().map(HeadHash::parseHead).toList();
    List<TimelineResult> timelines = new ArrayList<>();
    List<String> problems = new ArrayList<>();
    var readBytes = new LongAdder();
    try (ObjectStore store = storeOptions.openStore();
        var _ = new ProgressPrinter(() -> "Verified " + Units.formatByteSize(readBytes.sum()))) {
      Integer selected = storeOptions.getTimeline();
      SortedSet<Integer> numbers =
          new TreeSet<>(
              selected == null
                  ? IntStream.rangeClosed(1, Backup.listTimelines(store).getLast()).boxed().toList()
                  : List.of(selected));
      heads.forEach(head -> numbers.add(head.timeline()));
      for (int number : numbers) {
        Verification verification =
            Backup.verifyTimeline(
                store,
                number,
                heads.stream().filter(head -> head.timeline() == number).toList(),
                retention,
                readBytes::add);
        problems.addAll(verification.problems());
        timelines.add(
            new TimelineResult(
                number,
                Objects.toString(verification.head(), null),
                Objects.toString(verification.expiryTime(), null),
                verification.lateSequencesByLogName()));
      }
    }
    var result = new Result(timelines.getLast().head, timelines, problems);
    outputOptions.printResult(result, () -> formatResult(result));
    if (!problems.isEmpty()) {
      throw new CommandException("the backup has changed: problemCount=" + problems.size());
    }
    return ExitCodes.SUCCESS;
  }

  private static String formatResult(Result result) {
    if (!result.problems.isEmpty()) {
      return String.join("\n", result.problems);
    }
    var text = new StringBuilder();
    for (TimelineResult timeline : result.timelines) {
      timeline.lateRecords.forEach(
          (logName, sequence) ->
              text.append(
                  "A head hash does not cover records that were stored after it, but are dated before its watermark. Unless they were imported or their writer had paused, they are forged: timeline=%d log=%s firstSequence=%d\n"
                      .formatted(timeline.timeline, logName, sequence)));
      text.append("Timeline %d is intact. ".formatted(timeline.timeline));
      if (timeline.expiryTime != null) {
        text.append(
            "Retention has rewritten its history before %s. ".formatted(timeline.expiryTime));
      }
      text.append(
              timeline.head == null ? "It has no watermark yet." : "Head hash: " + timeline.head)
          .append('\n');
    }
    return text.toString();
  }
}
