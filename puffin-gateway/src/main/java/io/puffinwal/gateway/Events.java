package io.puffinwal.gateway;

import com.google.protobuf.UnsafeByteOperations;
import io.puffinwal.client.LogChange;
import io.puffinwal.client.SlotAssigned;
import io.puffinwal.client.SlotProgress;
import io.puffinwal.client.SlotRevoked;
import io.puffinwal.gateway.v1.ConsumerEvent;
import io.puffinwal.gateway.v1.LogChange.Kind;
import io.puffinwal.gateway.v1.LogPage;
import io.puffinwal.gateway.v1.LogRecord;
import java.util.ArrayList;
import java.util.List;

/** Converts records and the other events of a consumer to messages. */
final class Events {
  /** A page ends with the batch that reaches this size, so it has less than 2.5 MiB. */
  private static final int TARGET_PAGE_BYTES = 256 << 10;

  private Events() {}

  /** Returns one message, or several for a large page. */
  static List<ConsumerEvent> encodeEvent(io.puffinwal.client.ConsumerEvent event) {
    ConsumerEvent.Builder message = ConsumerEvent.newBuilder().setSlot(event.getSlot());
    switch (event) {
      case io.puffinwal.client.LogPage page -> {
        return encodePages(page.logName(), page.records()).stream()
            .map(part -> message.setPage(part).build())
            .toList();
      }
      case SlotAssigned(int slot, long token) ->
          message.getSlotAssignedBuilder().setSlot(slot).setToken(token);
      case SlotRevoked(int slot, long token) ->
          message.getSlotRevokedBuilder().setSlot(slot).setToken(token);
      case SlotProgress(int slot, long timeMillis) ->
          message.getSlotProgressBuilder().setSlot(slot).setTimeMillis(timeMillis);
      case LogChange change ->
          message
              .getLogChangeBuilder()
              .setKind(Kind.valueOf(change.kind().name()))
              .setLogName(change.logName())
              .setSlot(change.getSlot())
              .setEpoch(change.epoch())
              .setTokenOffset(change.tokenOffset())
              .setTruncationPoint(change.truncationPoint())
              .setNextSequence(change.nextSequence())
              .setTimeMillis(change.timeMillis());
    }
    return List.of(message.build());
  }

  /** Returns {@code records} as pages that end with whole batches, and share their payloads. */
  static List<LogPage> encodePages(String logName, List<io.puffinwal.client.LogRecord> records) {
    List<LogPage> pages = new ArrayList<>();
    LogPage.Builder page = LogPage.newBuilder().setLogName(logName);
    int pageBytes = 0;
    for (io.puffinwal.client.LogRecord record : records) {
      LogRecord message =
          LogRecord.newBuilder()
              .setSequence(record.sequence())
              .setEpoch(record.epoch())
              .setPayload(UnsafeByteOperations.unsafeWrap(record.payload()))
              .setTimestampMillis(record.timestampMillis())
              .setBatchIndex(record.batchIndex())
              .setBatchSize(record.batchSize())
              .setHistoryNumber(record.historyNumber())
              .build();
      page.addRecords(message);
      pageBytes += message.getSerializedSize();
      if (pageBytes >= TARGET_PAGE_BYTES && record.endsBatch()) {
        pages.add(page.build());
        page.clearRecords();
        pageBytes = 0;
      }
    }
    if (page.getRecordsCount() > 0) {
      pages.add(page.build());
    }
    return pages;
  }
}
