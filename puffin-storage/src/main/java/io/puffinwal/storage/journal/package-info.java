/** The group commit format of the journal, and the manifest that locates its checkpoint. */
@NullMarked
package io.puffinwal.storage.journal;

import org.jspecify.annotations.NullMarked;
