/** The configuration file of a node and its environment overrides. */
@NullMarked
package io.puffinwal.server.config;

import org.jspecify.annotations.NullMarked;
