/**
 * Fault injection for a cluster of real processes on one machine. Every fault is applied from
 * outside the processes: with signals, with changes to data directories and with a TCP proxy.
 */
@NullMarked
package io.puffinwal.cli.fault;

import org.jspecify.annotations.NullMarked;
