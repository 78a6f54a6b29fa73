package io.puffinwal.protocol;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.lang.ref.WeakReference;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Map;
import java.util.WeakHashMap;
import org.jspecify.annotations.Nullable;

/**
 * An immutable log name: 1 to 255 bytes of UTF-8 without control characters. The name of a register
 * of format 2 starts with {@link #REGISTER_SEPARATOR} and may contain it, so no log can have that
 * name.
 */
public final class LogName implements Comparable<LogName> {
  public static final char REGISTER_SEPARATOR = 0x1f;

  private static final byte[] SNAPSHOT_PREFIX = "_snapshots/".getBytes(StandardCharsets.UTF_8);
  private static final byte[] GROUP_PREFIX = "_groups/".getBytes(StandardCharsets.UTF_8);

  /** A copy of a shorter name uses about as much heap as an entry of {@link #INTERNED_NAMES}. */
  private static final int MIN_INTERNED_BYTES = 64;

  /** The decoded long names that are still referenced. Guarded by itself. */
  private static final Map<LogName, WeakReference<LogName>> INTERNED_NAMES = new WeakHashMap<>();

  private final byte[] bytes;
  private final long hash;

  private LogName(byte[] bytes, boolean mayBeRegister) {
    if (bytes.length == 0 || bytes.length > Limits.MAX_NAME_BYTES) {
      throw new IllegalArgumentException(
          "Log name must have 1 to %d bytes of UTF-8: length=%d"
              .formatted(Limits.MAX_NAME_BYTES, bytes.length));
    }
    long state = 0;
    int highBits = 0;
    for (byte next : bytes) {
      if (((next & 0xff) < 0x20 || next == 0x7f)
          && !(mayBeRegister && next == REGISTER_SEPARATOR && next == bytes[0])) {
        throw new IllegalArgumentException(
            "Log name must not contain control characters: code=0x%02x".formatted(next));
      }
      highBits |= next;
      state = (state ^ (next & 0xff)) * 0x100000001b3L;
    }
    if (highBits < 0
        && !ByteBufUtil.isText(Unpooled.wrappedBuffer(bytes), StandardCharsets.UTF_8)) {
      throw new IllegalArgumentException("Log name must be valid UTF-8");
    }
    this.bytes = bytes;
    this.hash = Wire.mixBits(state);
  }

  /**
   * Validates {@code name}.
   *
   * @throws IllegalArgumentException if it is empty, too long or not printable Unicode
   */
  public static LogName of(String name) {
    byte[] bytes = name.getBytes(StandardCharsets.UTF_8);
    if (!new String(bytes, StandardCharsets.UTF_8).equals(name)) {
      throw new IllegalArgumentException("Log name must not contain unpaired surrogates");
    }
    return new LogName(bytes, /* mayBeRegister= */ false);
  }

  /** Like {@link #of} for well-formed Unicode, but also accepts the name of a register. */
  public static LogName ofLogOrRegister(String name) {
    return new LogName(name.getBytes(StandardCharsets.UTF_8), /* mayBeRegister= */ true);
  }

  /** Returns one instance for equal long names, which a log's replicas and requests then share. */
  public static LogName decode(ByteBuf in) {
    LogName name = new LogName(Wire.readBytes(in), /* mayBeRegister= */ true);
    return name.getLength() < MIN_INTERNED_BYTES ? name : internName(name);
  }

  private static LogName internName(LogName name) {
    synchronized (INTERNED_NAMES) {
      WeakReference<LogName> reference = INTERNED_NAMES.get(name);
      LogName interned = reference == null ? null : reference.get();
      if (interned != null) {
        return interned;
      }
      INTERNED_NAMES.put(name, new WeakReference<>(name));
      return name;
    }
  }

  public void encode(ByteBuf out) {
    Wire.writeBytes(out, bytes);
  }

  /** Returns a hash that is part of the format: it selects the metadata log's partition. */
  public long getStableHash() {
    return hash;
  }

  /** Returns true if the name's UTF-8 encoding starts with {@code prefix}. */
  public boolean startsWith(byte[] prefix) {
    return prefix.length <= bytes.length
        && Arrays.equals(bytes, 0, prefix.length, prefix, 0, prefix.length);
  }

  /** Returns true for a log that {@code puffin-ownership} keeps for itself. */
  public boolean isInternal() {
    return isSnapshotLog() || startsWith(GROUP_PREFIX);
  }

  /** Returns true for an {@linkplain #isInternal internal} log that holds snapshots. */
  public boolean isSnapshotLog() {
    return startsWith(SNAPSHOT_PREFIX);
  }

  public boolean isRegister() {
    return bytes[0] == REGISTER_SEPARATOR;
  }

  /** Returns true for the register that holds a consumer's registration. */
  public boolean isRegistration() {
    return isRegister() && bytes.length > 2 && bytes[1] == 'r' && bytes[2] == REGISTER_SEPARATOR;
  }

  /** Returns the length in UTF-8. */
  public int getLength() {
    return bytes.length;
  }

  /** Orders names by their UTF-8 bytes. */
  @Override
  public int compareTo(LogName other) {
    return Arrays.compareUnsigned(bytes, other.bytes);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof LogName name && hash == name.hash && Arrays.equals(bytes, name.bytes);
  }

  @Override
  public int hashCode() {
    return (int) hash;
  }

  @Override
  public String toString() {
    return new String(bytes, StandardCharsets.UTF_8);
  }
}
