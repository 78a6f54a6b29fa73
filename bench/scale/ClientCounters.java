import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.puffinwal.protocol.Wire;
import io.puffinwal.protocol.message.Forward;
import io.puffinwal.protocol.message.Frames;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.runtime.Connection;
import io.puffinwal.runtime.ConnectionListener;
import io.puffinwal.runtime.Network;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;

/** Counts the connections, messages and frame bytes of all clients. Thread-safe. */
final class ClientCounters {
  /** {@code role} is writer, reader or consumer. {@code direction} is sent or received. */
  record Key(
      String role,
      TrafficClass trafficClass,
      String direction,
      boolean isCrossZone,
      MessageType type) {}

  private record Totals(LongAdder messageCount, LongAdder byteCount) {}

  private static final MessageType[] TYPE_BY_CODE = new MessageType[MessageType.CODE_COUNT];

  static {
    for (MessageType type : MessageType.values()) {
      TYPE_BY_CODE[type.getCode()] = type;
    }
  }

  private final Map<String, Integer> zoneIndexByAddress;
  private final Map<Key, Totals> totalsByKey = new ConcurrentHashMap<>();
  private final Map<String, LongAdder> openConnectionCounts = new ConcurrentHashMap<>();
  private final LongAdder connectCount = new LongAdder();
  private final Set<CountingConnection> usedConnections = ConcurrentHashMap.newKeySet();
  private final Set<CountingConnection> subscribedConnections = ConcurrentHashMap.newKeySet();

  ClientCounters(Map<String, Integer> zoneIndexByAddress) {
    this.zoneIndexByAddress = zoneIndexByAddress;
  }

  /** Returns the counts since the previous call, and the connections that are open now. */
  Map<String, Object> takeSnapshot() {
    List<Map<String, Object>> rows = new ArrayList<>();
    totalsByKey.forEach(
        (key, totals) ->
            rows.add(
                Map.of(
                    "role", key.role(),
                    "trafficClass", key.trafficClass(),
                    "direction", key.direction(),
                    "isCrossZone", key.isCrossZone(),
                    "type", key.type(),
                    "messageCount", totals.messageCount().sumThenReset(),
                    "byteCount", totals.byteCount().sumThenReset())));
    rows.removeIf(row -> row.get("messageCount").equals(0L));
    Map<String, Long> connectionCounts = new TreeMap<>();
    openConnectionCounts.forEach((name, count) -> connectionCounts.put(name, count.sum()));
    Map<String, Long> usedCounts = countByName(usedConnections);
    usedConnections.clear();
    return Map.of(
        "rows", rows,
        "connections", connectionCounts,
        "usedConnections", usedCounts,
        "subscribedConnections", countByName(subscribedConnections),
        "connectCount", connectCount.sumThenReset());
  }

  private static Map<String, Long> countByName(Set<CountingConnection> connections) {
    return connections.stream()
        .collect(
            Collectors.groupingBy(
                each -> each.role + "/" + each.trafficClass, TreeMap::new, Collectors.counting()));
  }

  /** Returns a decorator of {@code network} for one event loop of a client in {@code zoneIndex}. */
  Network wrapNetwork(Network network, String role, int zoneIndex) {
    ByteBuf encodingBuffer = Unpooled.buffer();
    return new Network() {
      @Override
      public ByteBuf allocateBuffer(int capacityBytes) {
        return network.allocateBuffer(capacityBytes);
      }

      @Override
      public Connection connect(
          String address, TrafficClass trafficClass, ConnectionListener listener) {
        boolean isCrossZone = zoneIndexByAddress.get(address) != zoneIndex;
        var connection =
            new CountingConnection(role, trafficClass, isCrossZone, listener, encodingBuffer);
        connection.delegate = network.connect(address, trafficClass, connection);
        return connection;
      }
    };
  }

  private final class CountingConnection implements Connection, ConnectionListener {
    private final String role;
    private final TrafficClass trafficClass;
    private final boolean isCrossZone;
    private final ConnectionListener listener;
    private final ByteBuf encodingBuffer;
    private final LongAdder openCount;

    /** Set at once by the network that creates this connection. */
    private Connection delegate;

    private boolean isClosed;

    CountingConnection(
        String role,
        TrafficClass trafficClass,
        boolean isCrossZone,
        ConnectionListener listener,
        ByteBuf encodingBuffer) {
      this.role = role;
      this.trafficClass = trafficClass;
      this.isCrossZone = isCrossZone;
      this.listener = listener;
      this.encodingBuffer = encodingBuffer;
      openCount =
          openConnectionCounts.computeIfAbsent(role + "/" + trafficClass, _ -> new LongAdder());
      openCount.increment();
      connectCount.increment();
    }

    private void countFrame(String direction, MessageType type, int byteCount) {
      Totals totals =
          totalsByKey.computeIfAbsent(
              new Key(role, trafficClass, direction, isCrossZone, type),
              _ -> new Totals(new LongAdder(), new LongAdder()));
      totals.messageCount().increment();
      totals.byteCount().add(byteCount);
      if (type != MessageType.PING && type != MessageType.STATE_NOTICE) {
        usedConnections.add(this);
      }
      if (type == MessageType.SUBSCRIBE) {
        subscribedConnections.add(this);
      }
    }

    private void countMessage(String direction, long requestId, Message message) {
      Frames.writeFrame(encodingBuffer.clear(), requestId, message);
      // A forwarded request counts under its own type.
      Message request =
          message instanceof Forward forward ? forward.request().decodeRequest() : message;
      countFrame(direction, request.getType(), encodingBuffer.readableBytes());
    }

    private void countEncodedFrames(ByteBuf frames) {
      for (ByteBuf input = frames.duplicate(); input.isReadable(); ) {
        int frameBytes = Frames.HEADER_BYTES + input.getInt(input.readerIndex());
        ByteBuf frame = input.readSlice(frameBytes).skipBytes(Frames.HEADER_BYTES);
        Wire.readVarLong(frame);
        countFrame("sent", TYPE_BY_CODE[frame.readUnsignedByte()], frameBytes);
      }
    }

    private void markClosed() {
      if (!isClosed) {
        isClosed = true;
        openCount.decrement();
        subscribedConnections.remove(this);
      }
    }

    @Override
    public void send(long requestId, Message message) {
      countMessage("sent", requestId, message);
      delegate.send(requestId, message);
    }

    @Override
    public void sendFrames(ByteBuf frames) {
      countEncodedFrames(frames);
      delegate.sendFrames(frames);
    }

    @Override
    public void sendSharedFrames(ByteBuf frames, Runnable onWritten) {
      countEncodedFrames(frames);
      delegate.sendSharedFrames(frames, onWritten);
    }

    @Override
    public long getQueuedBytes() {
      return delegate.getQueuedBytes();
    }

    @Override
    public boolean isInRetransmissionBackoff() {
      return delegate.isInRetransmissionBackoff();
    }

    @Override
    public void setReadEnabled(boolean isEnabled) {
      delegate.setReadEnabled(isEnabled);
    }

    @Override
    public String getPrincipal() {
      return delegate.getPrincipal();
    }

    @Override
    public String getRemoteHost() {
      return delegate.getRemoteHost();
    }

    @Override
    public void close() {
      markClosed();
      delegate.close();
    }

    @Override
    public void handleMessage(long requestId, Message message) {
      countMessage("received", requestId, message);
      listener.handleMessage(requestId, message);
    }

    @Override
    public void handlePartialFrame(int receivedBytes, int bufferBytes) {
      listener.handlePartialFrame(receivedBytes, bufferBytes);
    }

    @Override
    public void handleClose(String cause) {
      markClosed();
      listener.handleClose(cause);
    }
  }
}
