package io.puffinwal.protocol.message;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Numbers a component of a message record, which is encoded as a Protocol Buffers message.
 *
 * <p>A decoder skips unknown fields. An absent number, boolean, string, array or list is zero,
 * false or empty. Any other field is required unless it is {@code @Nullable}. A released number is
 * never used for another field, and constants of an enum are only added at its end.
 */
@Retention(RetentionPolicy.CLASS)
@Target(ElementType.RECORD_COMPONENT)
public @interface Field {
  int value();

  /** Whether an integer has a fixed width, which allows negative values: for ids and checksums. */
  boolean isFixed() default false;
}
