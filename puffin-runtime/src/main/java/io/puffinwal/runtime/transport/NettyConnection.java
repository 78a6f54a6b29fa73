package io.puffinwal.runtime.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.epoll.EpollSocketChannel;
import io.puffinwal.protocol.MalformedDataException;
import io.puffinwal.protocol.message.Failure;
import io.puffinwal.protocol.message.ForwardedRequest;
import io.puffinwal.protocol.message.Hello;
import io.puffinwal.protocol.message.IdentifyPeer;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.runtime.Connection;
import io.puffinwal.runtime.ConnectionListener;
import io.puffinwal.runtime.FrameBudget;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A connection on a Netty channel. Used only on the loop.
 *
 * <p>At most one write is in flight. Meanwhile frames accumulate in the {@link SendQueue}, so a
 * stalled receiver costs the memory of its queued bytes and no more.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed channel operation closes the channel.
final class NettyConnection extends ChannelInboundHandlerAdapter implements Connection {
  private static final String OUT_OF_MEMORY_CAUSE = "out of memory";

  /** An aborted connection flushes a queue up to this size, which may end with the cause. */
  private static final int MAX_ABORT_FLUSH_BYTES = 16 << 10;

  private record WriteWaiter(long endOffset, Runnable callback) {}

  private final IoLoop loop;
  private final FlushScheduler flushScheduler;
  private final TransportStatistics statistics;
  private final boolean isIncoming;
  private final SendQueue sendQueue;
  private final FrameReader frameReader;
  private final ArrayDeque<WriteWaiter> writeWaiters = new ArrayDeque<>();
  private final ChannelFutureListener writeListener = this::handleWriteComplete;
  private @Nullable ConnectionListener listener;
  private @Nullable Channel channel;
  private @Nullable Channel handshakeSocket;
  private Runnable cancelHandshake = () -> {};
  private @Nullable String principal;
  private @Nullable SocketThread socketThread;
  private @Nullable OffloadedConnection replacement;
  private Runnable drainListener = () -> {};
  private TrafficClass trafficClass = TrafficClass.APPEND;
  private int receivedFrameCount;
  private int meanFrameBytes;
  private int maxReadBytes = Integer.MAX_VALUE;
  private boolean isEstablished;
  private boolean isReadEnabled = true;
  private boolean hasYielded;
  private boolean isBetweenNodes;
  private boolean hasForwardedRequests;
  private boolean isAppendAllowed = true;
  private boolean isFlushScheduled;
  private boolean isClosed;
  private boolean isReading;
  private int inFlightBytes;
  private long writtenBytes;
  private long expiryMillis = NO_EXPIRY;

  NettyConnection(
      IoLoop loop,
      FlushScheduler flushScheduler,
      TransportStatistics statistics,
      ByteBufAllocator allocator,
      boolean isIncoming) {
    this.loop = loop;
    this.flushScheduler = flushScheduler;
    this.statistics = statistics;
    this.isIncoming = isIncoming;
    sendQueue = new SendQueue(allocator);
    frameReader = new FrameReader(allocator, this::deliverMessage);
    statistics.connectionCount++;
  }

  void setListener(ConnectionListener listener) {
    this.listener = listener;
  }

  /** {@code cancel} closes {@code socket} while another thread runs its TLS handshake. */
  void setPendingHandshake(Channel socket, Runnable cancel) {
    handshakeSocket = socket;
    cancelHandshake = cancel;
  }

  /** Allows {@link #offloadSocket}. */
  void setSocketThread(@Nullable SocketThread socketThread) {
    this.socketThread = socketThread;
  }

  /** Runs {@code drainListener} after each completed write. */
  void setDrainListener(Runnable drainListener) {
    this.drainListener = drainListener;
  }

  void setTrafficClass(TrafficClass trafficClass) {
    this.trafficClass = trafficClass;
  }

  /**
   * Connections between nodes have none, because appends may be waiting for a join's reads, unless
   * they carry the requests of clients.
   */
  boolean hasControlBudget() {
    return (!isBetweenNodes || hasForwardedRequests)
        && (trafficClass == TrafficClass.CONTROL || (!isAppendAllowed && trafficClass.isAppend()));
  }

  @Override
  public void markAsPeer() {
    isBetweenNodes = true;
  }

  @Override
  public void setAppendAllowed(boolean isAllowed) {
    isAppendAllowed = isAllowed;
  }

  /** Estimates the bytes of an incomplete frame and of {@code frameCount} further ones. */
  long estimateFrameBytes(int frameCount) {
    return frameReader.getBufferBytes() + (long) frameCount * meanFrameBytes;
  }

  boolean isControl() {
    return trafficClass == TrafficClass.CONTROL;
  }

  boolean isBulk() {
    return trafficClass == TrafficClass.BULK || trafficClass == TrafficClass.BULK_APPEND;
  }

  boolean isUsable() {
    return replacement != null ? !replacement.isClosed() : isEstablished && !isClosed;
  }

  boolean isClosed() {
    return isClosed;
  }

  /** Starts to exchange frames with {@code principal}, which is null without TLS. */
  void establish(
      @Nullable String principal, @Nullable Function<Connection, ConnectionListener> acceptor) {
    if (isClosed) {
      return;
    }
    this.principal = principal;
    isEstablished = true;
    setReadEnabled(isReadEnabled);
    if (acceptor != null) {
      loop.runGuarded(() -> listener = acceptor.apply(this));
    }
    scheduleFlush();
  }

  @Override
  public void send(long requestId, Message message) {
    if (!isClosed) {
      isBetweenNodes |= message instanceof IdentifyPeer;
      long previousBytes = sendQueue.getSizeBytes();
      sendQueue.addMessage(requestId, message);
      handleQueued(sendQueue.getSizeBytes() - previousBytes);
    }
  }

  @Override
  public void sendFrames(ByteBuf frames) {
    if (!isClosed && frames.isReadable()) {
      sendQueue.addFrames(frames);
      handleQueued(frames.readableBytes());
    }
  }

  @Override
  public void sendSharedFrames(ByteBuf frames, Runnable onWritten) {
    if (isClosed) {
      return;
    }
    long endOffset = writtenBytes + getQueuedBytes() + frames.readableBytes();
    writeWaiters.add(new WriteWaiter(endOffset, onWritten));
    // A stalled receiver must not retain much more memory than its queued bytes.
    boolean canWrite =
        isEstablished && inFlightBytes == 0 && sendQueue.getSizeBytes() < frames.capacity();
    if (canWrite || 2 * frames.readableBytes() >= frames.capacity()) {
      sendQueue.addChunk(frames.retainedSlice());
      handleQueued(frames.readableBytes());
    } else {
      sendFrames(frames);
    }
  }

  @Override
  public long getQueuedBytes() {
    return sendQueue.getSizeBytes() + inFlightBytes;
  }

  @Override
  public boolean isInRetransmissionBackoff() {
    return (channel != null ? channel : handshakeSocket) instanceof EpollSocketChannel socket
        && countRetransmissions(socket) >= 2;
  }

  private static int countRetransmissions(EpollSocketChannel socket) {
    try {
      return socket.isActive() ? socket.tcpInfo().retransmits() : 0;
    } catch (ChannelException e) {
      // The handshake thread has just closed the socket.
      return 0;
    }
  }

  @Override
  public Connection offloadSocket() {
    Channel moved = channel;
    SocketThread thread = getQueuedBytes() > 0 ? null : socketThread;
    if (thread == null || listener == null || moved == null) {
      return this;
    }
    OffloadedConnection offloaded =
        new OffloadedConnection(thread, moved.alloc(), listener, trafficClass, this);
    replacement = offloaded;
    offloaded.setReadEnabled(isReadEnabled);
    // Netty deregisters in a later task. Until then this connection delivers, so the order is kept.
    moved
        .deregister()
        .addListener(
            result -> {
              loop.runGuarded(() -> moveChannel(moved, offloaded));
              if (loop.isStopped()) {
                // A stopping loop closes only registered channels.
                moved.unsafe().closeForcibly();
              }
            });
    return offloaded;
  }

  private void moveChannel(Channel moved, OffloadedConnection offloaded) {
    if (isClosed || !moved.isActive()) {
      closeWithCause("connection closed by the other end");
      offloaded.discard();
      return;
    }
    isClosed = true;
    statistics.connectionCount--;
    ByteBuf partialFrame = frameReader.takePartialFrame();
    moved.pipeline().remove(this);
    offloaded.adoptChannel(moved, partialFrame);
  }

  @Override
  public void setReadEnabled(boolean isEnabled) {
    isReadEnabled = isEnabled;
    if (channel != null && isEstablished && !isClosed) {
      channel.config().setAutoRead(isEnabled && !hasYielded);
    }
  }

  @Override
  public void setMaxReadBytes(int byteCount) {
    maxReadBytes = byteCount;
  }

  @Override
  public void setFrameBudget(FrameBudget budget) {
    frameReader.setBudget(budget);
  }

  int getMaxReadBytes() {
    return frameReader.computeMaxReadBytes(maxReadBytes);
  }

  /** See {@link FlushScheduler#recordControlRead}. */
  void resumeReading() {
    hasYielded = false;
    setReadEnabled(isReadEnabled);
  }

  @Override
  public String getRemoteHost() {
    return channel != null && channel.remoteAddress() instanceof InetSocketAddress address
        ? address.getHostString()
        : "";
  }

  @Override
  public @Nullable String getPrincipal() {
    return principal;
  }

  void setExpiryMillis(long expiryMillis) {
    this.expiryMillis = expiryMillis;
  }

  @Override
  public long getExpiryMillis() {
    return expiryMillis;
  }

  @Override
  public void close() {
    closeWithCause("connection closed locally");
  }

  @Override
  public void abort() {
    // Other sockets are read before the closing task runs, and may need this memory.
    if (sendQueue.getSizeBytes() > MAX_ABORT_FLUSH_BYTES) {
      discardQueue();
    }
    if (!isReading) {
      frameReader.releaseBuffer();
    }
    close();
  }

  /**
   * Closes once. The channel and the listener follow in a task, outside the caller's stack. A
   * client learns of a TLS refusal as it does of a node's, by a {@link Failure}.
   */
  void closeWithCause(String cause) {
    if (!isClosed) {
      isClosed = true;
      loop.execute(
          () -> {
            closeChannel();
            if (listener != null) {
              Failure failure = ConnectionErrors.toHandshakeFailure(cause);
              if (!isIncoming && failure != null) {
                listener.handleMessage(0, failure);
              }
              listener.handleClose(cause);
            }
          });
    }
  }

  /** Writes at most {@code maxBytes} and returns their number. */
  int flush(int maxBytes) {
    isFlushScheduled = false;
    if (channel == null || sendQueue.getSizeBytes() == 0) {
      return 0;
    }
    int byteCount = 0;
    ByteBuf chunk = sendQueue.removeBytes(maxBytes);
    byteCount += chunk.readableBytes();
    while (byteCount < maxBytes && sendQueue.getSizeBytes() > 0) {
      channel.write(chunk);
      chunk = sendQueue.removeBytes(maxBytes - byteCount);
      byteCount += chunk.readableBytes();
    }
    inFlightBytes += byteCount;
    statistics.writeCount++;
    statistics.sentBytes += byteCount;
    channel.writeAndFlush(chunk, channel.newPromise().addListener(writeListener));

    return byteCount;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    channel = context.channel();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf in = (ByteBuf) message;
    try {
      statistics.receivedBytes += in.readableBytes();
      if (!isClosed) {
        readFrames(in);
      }
    } catch (MalformedDataException e) {
      statistics.malformedFrameCount++;
      send(0, new Failure(Failure.Code.INVALID_REQUEST, String.valueOf(e.getMessage())));
      closeWithCause("malformed frame: " + e.getMessage());
    } finally {
      isReading = false;
      in.release();
      if (isClosed) {
        frameReader.releaseBuffer();
      }
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    closeWithCause("connection closed by the other end");
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    // The loop may have stopped, in which case no task releases the buffers.
    frameReader.releaseBuffer();
    discardQueue();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    // A partly read stream must close even if the heap has no space for a description.
    String description = OUT_OF_MEMORY_CAUSE;
    try {
      description = ConnectionErrors.describeError(cause);
    } finally {
      closeWithCause(description);
    }
  }

  private void readFrames(ByteBuf in) {
    int receivedBytes = in.readableBytes();
    int previousBufferBytes = frameReader.getBufferBytes();
    isReading = true;
    receivedFrameCount = 0;
    long startNanos = loop.getNanoTime();
    frameReader.readFrames(in);
    if (hasControlBudget()
        && !hasYielded
        && flushScheduler.recordControlRead(this, loop.getNanoTime() - startNanos)) {
      hasYielded = true;
      setReadEnabled(isReadEnabled);
    }
    meanFrameBytes = receivedBytes / Math.max(1, receivedFrameCount);
    int bufferBytes = frameReader.getBufferBytes();
    ConnectionListener receiver = listener;
    if (previousBufferBytes + bufferBytes > 0 && receiver != null && !isClosed) {
      loop.runGuarded(() -> receiver.handlePartialFrame(receivedBytes, bufferBytes));
    }
  }

  private void deliverMessage(long requestId, Message message) {
    receivedFrameCount++;
    if (isClosed || listener == null || loop.isStopped()) {
      return;
    }
    hasForwardedRequests |= message instanceof ForwardedRequest request && !request.isPeer();
    if (isIncoming && message instanceof Hello hello) {
      setTrafficClass(hello.trafficClass());
    }
    try {
      statistics.receivedMessageCounts[message.getType().getCode()]++;
      Object interruptedActivity = loop.getMonitor().switchActivity(message.getType());
      listener.handleMessage(requestId, message);
      loop.getMonitor().switchActivity(interruptedActivity);
    } catch (Throwable cause) {
      loop.reportFatalError(cause);
    }
  }

  private void handleQueued(long byteCount) {
    statistics.queuedBytes += byteCount;
    scheduleFlush();
  }

  private void scheduleFlush() {
    if (!isFlushScheduled && isEstablished && inFlightBytes == 0 && sendQueue.getSizeBytes() > 0) {
      isFlushScheduled = true;
      flushScheduler.addConnection(this);
    }
  }

  private void handleWriteComplete(ChannelFuture write) {
    statistics.queuedBytes -= inFlightBytes;
    writtenBytes += inFlightBytes;
    inFlightBytes = 0;
    loop.runGuarded(drainListener);
    while (!writeWaiters.isEmpty() && writeWaiters.getFirst().endOffset <= writtenBytes) {
      loop.runGuarded(writeWaiters.removeFirst().callback);
    }
    if (write.isSuccess()) {
      scheduleFlush();
    } else {
      closeWithCause(ConnectionErrors.describeError(write.cause()));
    }
  }

  private void closeChannel() {
    statistics.connectionCount--;
    if (isEstablished) {
      flush(Integer.MAX_VALUE);
    }
    discardQueue();
    frameReader.releaseBuffer();
    if (channel != null) {
      channel.close();
    } else {
      cancelHandshake.run();
    }
  }

  private void discardQueue() {
    statistics.queuedBytes -= sendQueue.getSizeBytes();
    sendQueue.clear();
  }
}
