package io.puffinwal.protocol.message;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The answer to each request of a {@link StoreCursorBatch}, in their order. */
public record StoreCursorBatchResponse(@Field(1) List<Answer> answers) implements Message {
  /** A correct node sets exactly one field. */
  public record Answer(
      @Field(1) @Nullable StoreCursorsResponse response, @Field(2) @Nullable Failure failure) {
    /** {@code message} must have the type of one of the fields. */
    public static Answer of(Message message) {
      return message instanceof Failure refusal
          ? new Answer(null, refusal)
          : new Answer((StoreCursorsResponse) message, null);
    }

    public Message getMessage() {
      return response != null
          ? response
          : failure != null ? failure : Failure.ofUnavailable("a cursor request has no answer");
    }
  }
}
