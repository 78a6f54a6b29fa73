package io.puffinwal.runtime.transport;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.message.Frames;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.Records;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.runtime.Connection;
import io.puffinwal.runtime.ConnectionListener;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The owner loop's end of a connection whose socket is on the {@link SocketThread}. {@link Records}
 * cross the threads by reference, so the owner never touches their bytes. Other messages are small
 * and cross as encoded frames.
 */
final class OffloadedConnection implements Connection {
  private final SocketThread thread;
  private final ByteBufAllocator allocator;
  private final ConnectionListener listener;
  private final String remoteHost;

  /** The bytes on their way to the socket thread, plus {@link #socketQueuedBytes}. */
  private final AtomicLong queuedBytes = new AtomicLong();

  private volatile @Nullable String principal;
  private volatile long expiryMillis = NO_EXPIRY;
  private volatile boolean wasInRetransmissionBackoff;

  // Confined to the owner.
  private boolean isClosed;
  private boolean isCloseReported;

  // Confined to the socket thread.
  private @Nullable NettyConnection socket;
  private long socketQueuedBytes;

  /** Creates a connection that queues messages until it has a channel. */
  OffloadedConnection(
      SocketThread thread,
      ByteBufAllocator allocator,
      ConnectionListener listener,
      TrafficClass trafficClass,
      @Nullable Connection accepted) {
    this.thread = thread;
    this.allocator = allocator;
    this.listener = listener;
    remoteHost = accepted == null ? "" : accepted.getRemoteHost();
    principal = accepted == null ? null : accepted.getPrincipal();
    boolean isIncoming = accepted != null;
    thread.submitTask(
        () -> {
          socket = thread.getRuntime().createConnection(isIncoming);
          socket.setTrafficClass(trafficClass);
          socket.setListener(new SocketListener());
          socket.setDrainListener(() -> updateQueuedBytes(0));
        });
  }

  void connect(String address) {
    thread.submitTask(() -> thread.getRuntime().resolveAndConnect(getSocket(), address));
  }

  /** Takes over a deregistered {@code channel}, and the bytes of its incomplete frame. */
  void adoptChannel(Channel channel, ByteBuf partialFrame) {
    thread.submitTask(
        () -> thread.getRuntime().registerChannel(channel, getSocket(), principal, partialFrame));
  }

  /** Closes without a report, because the accepted connection closed before its channel moved. */
  void discard() {
    isCloseReported = true;
    abort();
  }

  boolean isClosed() {
    return isClosed;
  }

  @Override
  public void send(long requestId, Message message) {
    if (isClosed) {
      return;
    }
    if (message instanceof Records records) {
      submitSend(records.records().data().retain(), () -> getSocket().send(requestId, message));
    } else {
      ByteBuf frame = encodeFrame(requestId, message);
      submitSend(frame, () -> getSocket().sendFrames(frame));
    }
  }

  @Override
  public void sendFrames(ByteBuf frames) {
    if (!isClosed) {
      ByteBuf copy = copyBytes(frames);
      submitSend(copy, () -> getSocket().sendFrames(copy));
    }
  }

  @Override
  public long getQueuedBytes() {
    return queuedBytes.get();
  }

  /** Returns the sample that the previous call requested. */
  @Override
  public boolean isInRetransmissionBackoff() {
    thread.submitTask(() -> wasInRetransmissionBackoff = getSocket().isInRetransmissionBackoff());
    return wasInRetransmissionBackoff;
  }

  @Override
  public void setReadEnabled(boolean isEnabled) {
    thread.submitTask(() -> getSocket().setReadEnabled(isEnabled));
  }

  @Override
  public @Nullable String getPrincipal() {
    return principal;
  }

  @Override
  public long getExpiryMillis() {
    return expiryMillis;
  }

  @Override
  public String getRemoteHost() {
    return remoteHost;
  }

  @Override
  public void close() {
    isClosed = true;
    thread.submitTask(() -> getSocket().close());
  }

  @Override
  public void abort() {
    isClosed = true;
    thread.submitTask(() -> getSocket().abort());
  }

  private NettyConnection getSocket() {
    return requireNonNull(socket);
  }

  /** Runs {@code send} on the socket thread, then releases {@code data}. */
  private void submitSend(ByteBuf data, Runnable send) {
    int sizeBytes = data.readableBytes();
    queuedBytes.addAndGet(sizeBytes);
    thread.submitTask(
        () -> {
          send.run();
          data.release();
          updateQueuedBytes(sizeBytes);
        });
  }

  private void updateQueuedBytes(int arrivedBytes) {
    long previousBytes = socketQueuedBytes;
    socketQueuedBytes = getSocket().getQueuedBytes();
    queuedBytes.addAndGet(socketQueuedBytes - previousBytes - arrivedBytes);
  }

  private ByteBuf encodeFrame(long requestId, Message message) {
    ByteBuf frame = allocator.directBuffer();
    Frames.writeFrame(frame, requestId, message);
    return frame;
  }

  private ByteBuf copyBytes(ByteBuf source) {
    int length = source.readableBytes();
    return allocator.directBuffer(length).writeBytes(source, source.readerIndex(), length);
  }

  private void deliverMessage(long requestId, Message message) {
    if (!isClosed) {
      listener.handleMessage(requestId, message);
    }
  }

  /** Runs on the socket thread. */
  private final class SocketListener implements ConnectionListener {
    private int partialFrameBytes;

    @Override
    public void handleMessage(long requestId, Message message) {
      wasInRetransmissionBackoff = false;
      principal = getSocket().getPrincipal();
      expiryMillis = getSocket().getExpiryMillis();
      if (message instanceof Records records) {
        RecordBatch batch = records.records();
        ByteBuf data = copyBytes(batch.data());
        Records copy =
            new Records(records.result(), new RecordBatch(batch.firstIndex(), batch.count(), data));
        submitDelivery(data, () -> deliverMessage(requestId, copy));

      } else {
        ByteBuf frame = encodeFrame(requestId, message);
        submitDelivery(
            frame, () -> Frames.readFrame(frame, OffloadedConnection.this::deliverMessage));
      }
    }

    @Override
    public void handlePartialFrame(int receivedBytes, int bufferBytes) {
      int allocatedBytes = Math.max(0, bufferBytes - partialFrameBytes);
      partialFrameBytes = bufferBytes;
      thread.submitToOwner(
          allocatedBytes,
          () -> {
            if (!isClosed) {
              listener.handlePartialFrame(receivedBytes, bufferBytes);
            }
          });
      // Connections that the owner has aborted free their buffers before the next socket is read.
      thread.runOutboundTasks();
    }

    @Override
    public void handleClose(String cause) {
      thread.submitToOwner(
          0,
          () -> {
            isClosed = true;
            if (!isCloseReported) {
              isCloseReported = true;
              listener.handleClose(cause);
            }
          });
    }

    private void submitDelivery(ByteBuf data, Runnable delivery) {
      thread.submitToOwner(
          data.readableBytes(),
          () -> {
            delivery.run();
            data.release();
          });
    }
  }
}
