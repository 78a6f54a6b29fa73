package io.puffinwal.server.audit;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One event of the audit log; see docs/operate/security.md.
 *
 * @param principal null if the other end is not authenticated
 * @param details strings, numbers and booleans
 */
public record AuditEntry(
    String event,
    @Nullable String principal,
    String address,
    String result,
    Map<String, ?> details) {}
