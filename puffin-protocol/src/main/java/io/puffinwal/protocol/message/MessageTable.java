package io.puffinwal.protocol.message;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks the enum from which the build generates {@code MessageCodec} and {@code messages.proto}.
 * The constant {@code SOME_NAME} stands for the class {@code SomeName}. That class is a record of
 * {@link Field}s, or has its own {@code decode} and {@code encode} methods.
 */
@Retention(RetentionPolicy.SOURCE)
@Target(ElementType.TYPE)
@interface MessageTable {}
