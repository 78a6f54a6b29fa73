/** The controller: failure detection and placement. Safety never depends on it. */
@NullMarked
package io.puffinwal.server.controller;

import org.jspecify.annotations.NullMarked;
