package io.puffinwal.simulation.scenario;

import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.message.Append;
import io.puffinwal.protocol.metadatalog.MetadataEntry;
import io.puffinwal.protocol.metadatalog.MetadataEntryCodec;
import io.puffinwal.runtime.Connection;
import io.puffinwal.runtime.Network;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.function.UnaryOperator;

/** Changes the metadata entries that a client sends, to emulate those of release 0.3.0. */
public final class EntryRewriter {
  private EntryRewriter() {}

  /** Returns a network that applies {@code rewrite} to each entry that is appended through it. */
  public static Network wrapNetwork(Network network, UnaryOperator<MetadataEntry> rewrite) {
    return (address, trafficClass, listener) ->
        wrapConnection(network.connect(address, trafficClass, listener), rewrite);
  }

  private static Connection wrapConnection(
      Connection connection, UnaryOperator<MetadataEntry> rewrite) {
    return (Connection)
        Proxy.newProxyInstance(
            Connection.class.getClassLoader(),
            new Class<?>[] {Connection.class},
            (_, method, arguments) -> {
              if (method.getName().equals("send")
                  && arguments[1] instanceof Append append
                  && append.id().isMetadataLog()) {
                arguments[1] = rewriteAppend(append, rewrite);
              }
              return method.invoke(connection, arguments);
            });
  }

  private static Append rewriteAppend(Append append, UnaryOperator<MetadataEntry> rewrite) {
    MetadataEntry entry = MetadataEntryCodec.decode(append.records().copyPayloads().getFirst());
    byte[] payload = MetadataEntryCodec.encode(rewrite.apply(entry));
    return new Append(
        append.id(),
        append.epoch(),
        append.commit(),
        append.confirmedTombstoneGeneration(),
        RecordBatch.create(append.id(), append.records().firstIndex(), List.of(payload)),
        append.truncationIndex());
  }
}
