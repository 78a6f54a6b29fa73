package io.puffinwal.client;

/**
 * A registered consumer with its owner and its state.
 *
 * @param id differs between two registrations of one name, and after a reset of its cursors
 * @param principal its owner, or empty if it has none
 */
public record ConsumerDescription(
    long id, String name, String logPrefix, String principal, boolean isExpired) {}
