package io.puffinwal.client;

/** A registered consumer, which follows the logs whose names start with {@code logPrefix}. */
public record ConsumerInfo(String name, String logPrefix) {}
