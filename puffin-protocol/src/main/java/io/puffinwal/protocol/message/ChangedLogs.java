package io.puffinwal.protocol.message;

import io.puffinwal.protocol.LogName;
import java.util.List;

/** A push for {@link WatchLogs}. A {@link Failure} instead ends the subscription. */
public record ChangedLogs(@Field(1) List<LogName> names) implements Message {}
