package io.puffinwal.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.grpc.Status;
import io.puffinwal.client.EventConsumer;
import io.puffinwal.client.LogWriter;
import io.puffinwal.gateway.v1.CommitRecords;
import io.puffinwal.gateway.v1.ConsumeRequest;
import io.puffinwal.gateway.v1.ConsumeResponse;
import io.puffinwal.gateway.v1.ConsumerEvent;
import io.puffinwal.gateway.v1.Failure;
import io.puffinwal.gateway.v1.GatewayGrpc;
import io.puffinwal.gateway.v1.GetRangeRequest;
import io.puffinwal.gateway.v1.GroupOptions;
import io.puffinwal.gateway.v1.LogPage;
import io.puffinwal.gateway.v1.LogRecord;
import io.puffinwal.gateway.v1.OpenConsumer;
import io.puffinwal.gateway.v1.PollEvents;
import io.puffinwal.gateway.v1.ProcessedRecord;
import io.puffinwal.gateway.v1.ReadRecordsRequest;
import io.puffinwal.gateway.v1.RestartSlot;
import io.puffinwal.gateway.v1.SlotAssignment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class ReadAndConsumeTest extends GatewayFixture {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  @Test
  void pagesEndWithWholeBatchesAndFitTheDefaultMessageLimit() throws Exception {
    var consumer = openConsumer();
    appendBatches(8, 1000, 2000);

    List<LogPage> readPages = new ArrayList<>();
    stub.readRecords(createRead().build()).forEachRemaining(readPages::add);
    List<LogPage> polledPages = new ArrayList<>();
    while (listSequences(polledPages).size() < 8000) {
      polledPages.addAll(pollPages(consumer));
    }

    for (List<LogPage> pages : List.of(readPages, polledPages)) {
      assertThat(listSequences(pages)).isEqualTo(LongStream.range(0, 8000).boxed().toList());
      assertThat(pages).allMatch(page -> page.getRecordsList().getLast().getBatchIndex() == 999);
    }
  }

  @Test
  void failuresHaveAStatusAndATrailer() {
    LogWriter writer = appendBatches(2, 1, 1);
    writer.truncateLog(1).join();

    Throwable truncated = catchThrowable(() -> stub.readRecords(createRead().build()).hasNext());
    Throwable missing =
        catchThrowable(() -> stub.getRange(GetRangeRequest.newBuilder().setLogName("no").build()));
    Throwable invalid =
        catchThrowable(() -> stub.readRecords(createRead().setStartSequence(-1).build()).hasNext());

    assertThat(List.of(truncated, missing, invalid))
        .map(failure -> Status.fromThrowable(failure).getCode())
        .containsExactly(
            Status.Code.OUT_OF_RANGE, Status.Code.NOT_FOUND, Status.Code.INVALID_ARGUMENT);
    assertThat(Status.trailersFromThrowable(truncated).get(Failures.TRAILER_KEY).getStartSequence())
        .isEqualTo(1);
  }

  @Test
  void stalledTailsDelayNobodyAndAreNotBuffered() throws Exception {
    LogWriter writer = appendBatches(40, 100, 10_000);
    List<TestStream<ReadRecordsRequest, LogPage>> tails = new ArrayList<>();
    for (int index = 0; index < LIMITS.maxReadCount() - 1; index++) {
      tails.add(startTail());
      tails.getLast().takeResponse();
    }

    var activeTail = startTail();
    while (activeTail.takeResponse().getRecordsList().getLast().getSequence() < 3999) {}
    assertThat(startTail().waitForStatus().getCode()).isEqualTo(Status.Code.RESOURCE_EXHAUSTED);

    // A gateway that had buffered the log would not notice the truncation.
    writer.truncateLog(4000).join();
    assertThat(tails.getFirst().waitForStatus().getCode()).isEqualTo(Status.Code.OUT_OF_RANGE);
  }

  @Test
  void commitInsideABatchMovesTheCursorToItsStart() throws Exception {
    appendBatches(2, 3, 1);
    var consumer = openConsumer();
    pollPages(consumer);

    consumer.call.sendMessage(createCommit(4, 3));
    assertThat(consumer.takeResponse().getFailure().getCode())
        .isEqualTo(Failure.Code.INVALID_ARGUMENT);
    consumer.call.sendMessage(createCommit(4, 1));
    consumer.call.halfClose();

    assertThat(consumer.takeResponse().hasFailure()).isFalse();
    assertThat(consumer.waitForStatus().isOk()).isTrue();
    assertThat(listSequences(pollPages(openConsumer()))).containsExactly(3L, 4L, 5L);
  }

  /** No open has had the epoch after the writer's, so a record of it is lost. */
  @Test
  void lostRecordNeitherStartsAReadNorCommitsItsReplacement() throws Exception {
    long epoch = appendBatches(2, 3, 1).getEpoch();
    ReadRecordsRequest.Builder read = createRead().setStartSequence(3).setPreviousEpoch(epoch);
    var consumer = openConsumer();
    ConsumeRequest.Builder commit = createCommit(2, 2).toBuilder();
    commit.getCommitBuilder().getLastRecordsBuilder(0).setEpoch(epoch + 1);

    assertThat(stub.readRecords(read.build()).next().getRecords(0).getSequence()).isEqualTo(3);
    assertThat(
            catchThrowable(() -> stub.readRecords(read.setPreviousEpoch(epoch + 1).build()).next()))
        .hasMessageContaining("has lost");
    consumer.call.sendMessage(commit.build());
    assertThat(consumer.takeResponse().hasFailure()).isFalse();
    assertThat(listSequences(pollPages(openConsumer()))).startsWith(0L);
  }

  /** The first poll with a page leaves several responses in the consumer's buffer. */
  @Test
  void revocationDoesNotWaitBehindABacklog() throws Exception {
    appendBatches(40, 10, 20_000);
    var consumer =
        openConsumer(OpenConsumer.newBuilder().setGroup(GroupOptions.getDefaultInstance()));
    List<ConsumerEvent> events = new ArrayList<>();
    while (events.stream().filter(ConsumerEvent::hasPage).count() < 8) {
      events.addAll(pollEvents(consumer));
    }
    int slot = EventConsumer.computeSlot("log");
    SlotAssignment assignment =
        events.stream()
            .filter(event -> event.hasSlotAssigned() && event.getSlot() == slot)
            .toList()
            .getLast()
            .getSlotAssigned();

    consumer.call.sendMessage(
        ConsumeRequest.newBuilder()
            .setRestartSlot(RestartSlot.newBuilder().setAssignment(assignment))
            .build());
    assertThat(consumer.takeResponse().hasFailure()).isFalse();

    assertThat(pollEvents(consumer))
        .noneMatch(ConsumerEvent::hasPage)
        .anyMatch(event -> event.getSlotRevoked().equals(assignment));
  }

  private LogWriter appendBatches(int batchCount, int batchSize, int payloadBytes) {
    LogWriter writer = client.openWriter("log").join();
    for (int index = 0; index < batchCount; index++) {
      writer.appendBatchBlocking(Collections.nCopies(batchSize, new byte[payloadBytes]), TIMEOUT);
    }
    return writer;
  }

  private TestStream<ReadRecordsRequest, LogPage> startTail() {
    var tail = new TestStream<>(channel, GatewayGrpc.getReadRecordsMethod());
    tail.call.sendMessage(createRead().setFollow(true).build());
    tail.call.halfClose();
    return tail;
  }

  private TestStream<ConsumeRequest, ConsumeResponse> openConsumer() throws InterruptedException {
    return openConsumer(OpenConsumer.newBuilder());
  }

  private TestStream<ConsumeRequest, ConsumeResponse> openConsumer(OpenConsumer.Builder open)
      throws InterruptedException {
    var consumer = new TestStream<>(channel, GatewayGrpc.getConsumeMethod());
    consumer.call.sendMessage(
        ConsumeRequest.newBuilder()
            .setOpen(open.setConsumerName("warehouse").setLogPrefix("log"))
            .build());
    assertThat(consumer.takeResponse().hasFailure()).isFalse();
    return consumer;
  }

  private static List<LogPage> pollPages(TestStream<ConsumeRequest, ConsumeResponse> consumer)
      throws InterruptedException {
    return pollEvents(consumer).stream().map(ConsumerEvent::getPage).toList();
  }

  private static List<ConsumerEvent> pollEvents(
      TestStream<ConsumeRequest, ConsumeResponse> consumer) throws InterruptedException {
    consumer.call.sendMessage(
        ConsumeRequest.newBuilder()
            .setPoll(PollEvents.newBuilder().setMaxWaitMillis(TIMEOUT.toMillis()))
            .build());
    return consumer.takeResponse().getEventsList();
  }

  private static ConsumeRequest createCommit(long sequence, int batchIndex) {
    var record =
        ProcessedRecord.newBuilder()
            .setLogName("log")
            .setSequence(sequence)
            .setBatchIndex(batchIndex)
            .setBatchSize(3);
    return ConsumeRequest.newBuilder()
        .setCommit(CommitRecords.newBuilder().addLastRecords(record))
        .build();
  }

  private static ReadRecordsRequest.Builder createRead() {
    return ReadRecordsRequest.newBuilder().setLogName("log");
  }

  private static List<Long> listSequences(List<LogPage> pages) {
    return pages.stream()
        .flatMap(page -> page.getRecordsList().stream())
        .map(LogRecord::getSequence)
        .toList();
  }
}
