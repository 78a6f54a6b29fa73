package io.puffinwal.cli.backup;

import io.puffinwal.backup.Backup;
import io.puffinwal.backup.store.ObjectStore;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flags that select a backup. */
final class StoreOptions {
  @Option(
      names = "--store",
      paramLabel = "URL",
      required = true,
      defaultValue = "${env:PUFFIN_BACKUP_STORE}",
      description =
          "file://DIRECTORY, or s3://BUCKET/PATH with the optional parameters region, endpoint,"
              + " sse and sseKmsKeyId. Default: $$PUFFIN_BACKUP_STORE.")
  private String url;

  @Option(
      names = "--timeline",
      paramLabel = "N",
      description = "One of the store's timelines. Default: the last.")
  private @Nullable Integer timeline;

  ObjectStore openStore() throws IOException {
    return ObjectStore.open(url);
  }

  Backup openBackup(ObjectStore store) throws IOException {
    return timeline == null ? Backup.open(store) : Backup.open(store, timeline);
  }

  @Nullable Integer getTimeline() {
    return timeline;
  }
}
