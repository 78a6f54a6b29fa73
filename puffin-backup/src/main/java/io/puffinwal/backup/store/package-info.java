/** The object stores: a directory and S3. */
@NullMarked
package io.puffinwal.backup.store;

import org.jspecify.annotations.NullMarked;
