/** The audit log: who changed what and when, and whose requests were refused. */
@NullMarked
package io.puffinwal.server.audit;

import org.jspecify.annotations.NullMarked;
