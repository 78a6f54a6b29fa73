package io.puffinwal.simulation.scenario;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.puffinwal.protocol.message.Frames;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.runtime.Connection;
import io.puffinwal.runtime.ConnectionListener;
import io.puffinwal.runtime.EventLoop;
import io.puffinwal.runtime.Network;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** Limits what one process receives to 2 Mbit/s, in equal shares for its busy connections. */
final class SlowDownlink implements Network {
  private static final Duration TICK = Duration.ofMillis(10);
  private static final int BYTES_PER_TICK = 2_500;

  private final Network endpoint;
  private final Predicate<String> isSlowAddress;
  private final List<ThrottledListener> listeners = new ArrayList<>();
  private final Set<String> recoveredAddresses = new HashSet<>();
  private int bytesPerTick = BYTES_PER_TICK;
  private long transferredBytes;

  SlowDownlink(EventLoop loop, Network endpoint) {
    this(loop, endpoint, _ -> true);
  }

  /** Limits only the connections to the addresses that {@code isSlowAddress} accepts. */
  SlowDownlink(EventLoop loop, Network endpoint, Predicate<String> isSlowAddress) {
    this.isSlowAddress = isSlowAddress;
    this.endpoint = endpoint;
    loop.schedulePeriodically(TICK, this::advanceTick);
  }

  @Override
  public Connection connect(
      String address, TrafficClass trafficClass, ConnectionListener listener) {
    if (!isSlowAddress.test(address)) {
      return endpoint.connect(address, trafficClass, listener);
    }
    ThrottledListener throttled = new ThrottledListener(address, listener);
    listeners.add(throttled);
    return endpoint.connect(address, trafficClass, throttled);
  }

  void divideRate(int divisor) {
    bytesPerTick /= divisor;
  }

  /** Returns the size of the frames that have passed the link. */
  long getTransferredBytes() {
    return transferredBytes;
  }

  /** Delivers all frames from {@code address} at the next tick, also on existing connections. */
  void removeLimit(String address) {
    recoveredAddresses.add(address);
  }

  private void advanceTick() {
    List.copyOf(listeners).stream()
        .filter(listener -> recoveredAddresses.contains(listener.address))
        .forEach(listener -> listener.receiveBytes(Integer.MAX_VALUE / 2));
    List<ThrottledListener> busyListeners =
        listeners.stream().filter(listener -> !listener.frames.isEmpty()).toList();
    busyListeners.forEach(listener -> listener.receiveBytes(bytesPerTick / busyListeners.size()));
  }

  private final class ThrottledListener implements ConnectionListener {
    private final String address;
    private final ConnectionListener delegate;
    private final ArrayDeque<ByteBuf> frames = new ArrayDeque<>();
    private int receivedBytes;

    ThrottledListener(String address, ConnectionListener delegate) {
      this.address = address;
      this.delegate = delegate;
    }

    @Override
    public void handleMessage(long requestId, Message message) {
      ByteBuf frame = Unpooled.buffer();
      Frames.writeFrame(frame, requestId, message);
      frames.add(frame);
    }

    @Override
    public void handleClose(String cause) {
      frames.clear();
      delegate.handleClose(cause);
    }

    void receiveBytes(int byteCount) {
      receivedBytes += byteCount;
      while (!frames.isEmpty() && frames.element().readableBytes() <= receivedBytes) {
        ByteBuf frame = frames.remove();
        receivedBytes -= frame.readableBytes();
        transferredBytes += frame.readableBytes();
        Frames.readFrame(frame, delegate::handleMessage);
      }
      if (frames.isEmpty()) {
        receivedBytes = 0;
      } else {
        delegate.handlePartialFrame(byteCount, frames.element().readableBytes());
      }
    }
  }
}
