package io.puffinwal.console;

/** Marks a subcommand that changes nothing, so that it simply fails if its output is lost. */
public interface ReadOnlyCommand {}
