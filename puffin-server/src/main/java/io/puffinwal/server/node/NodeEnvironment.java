package io.puffinwal.server.node;

import io.puffinwal.runtime.EventLoop;
import io.puffinwal.runtime.Network;
import io.puffinwal.server.access.AccessPolicy;
import io.puffinwal.server.lifecycle.KeptCopies;
import io.puffinwal.server.lifecycle.StartHistory;
import io.puffinwal.server.metadata.MetadataStore;
import io.puffinwal.server.replica.NodeMetrics;
import io.puffinwal.storage.LogStore;
import java.util.function.Consumer;

/**
 * Everything that a {@link StorageNode} uses of the outside world.
 *
 * @param startHistory shared by all incarnations of one process
 * @param onFatalError must stop the node: it may neither answer nor write afterwards
 */
public record NodeEnvironment(
    EventLoop loop,
    Network network,
    LogStore store,
    MetadataStore metadataStore,
    KeptCopies keptCopies,
    StartHistory startHistory,
    Migration migration,
    AccessPolicy accessPolicy,
    NodeSettings settings,
    NodeMetrics metrics,
    Consumer<Throwable> onFatalError) {}
