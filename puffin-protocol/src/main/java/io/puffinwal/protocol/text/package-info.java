/** Text forms of values in flags, configuration files and reports. */
@NullMarked
package io.puffinwal.protocol.text;

import org.jspecify.annotations.NullMarked;
