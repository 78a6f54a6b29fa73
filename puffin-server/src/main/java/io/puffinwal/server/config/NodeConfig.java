package io.puffinwal.server.config;

import io.puffinwal.runtime.transport.TlsSettings;
import io.puffinwal.server.access.AccessRule;
import io.puffinwal.server.audit.AuditLog;
import io.puffinwal.server.metadata.ZooKeeperSettings;
import io.puffinwal.server.node.NodeSettings;
import io.puffinwal.server.usage.RetentionLimits;
import io.puffinwal.storage.StoreSettings;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The validated configuration of one node; see docs/reference/configuration.md.
 *
 * @param cacheBytes empty if the node derives it from its memory when it starts
 * @param tls null for plaintext, where every connection holds every right
 * @param isAdminTlsEnabled true only together with {@code tls}
 */
public record NodeConfig(
    String nodeId,
    String listenAddress,
    String adminAddress,
    boolean isAdminTlsEnabled,
    boolean isPlaintextAllowed,
    Path dataDirectory,
    boolean isVolatileStorageAllowed,
    StoreSettings store,
    Optional<Long> cacheBytes,
    ZooKeeperSettings zooKeeper,
    @Nullable TlsSettings tls,
    List<AccessRule> accessRules,
    RetentionLimits limits,
    AuditLog.Settings audit,
    NodeSettings node,
    Duration warmUpDuration,
    ConfigSource source) {}
