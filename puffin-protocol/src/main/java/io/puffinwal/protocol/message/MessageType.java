package io.puffinwal.protocol.message;

import io.netty.buffer.ByteBuf;
import io.puffinwal.protocol.MalformedDataException;
import org.jspecify.annotations.Nullable;

/** Every message's code on the wire and the right that a node requires for it. */
@MessageTable
public enum MessageType {
  HELLO(1, Right.CONNECT),
  WELCOME(2, Right.NONE),
  FAILURE(3, Right.NONE),
  PING(4, Right.CONNECT),
  GET_TIME(155, Right.CONNECT),
  NODE_TIME(156, Right.NONE),
  STATE_NOTICE(5, Right.NONE),
  GET_CLUSTER_STATE(6, Right.CONNECT),
  CLUSTER_STATE_RESPONSE(7, Right.NONE),
  GET_CLUSTER_DELTA(8, Right.CONNECT),
  CLUSTER_DELTA(9, Right.NONE),

  SEAL(10, Right.WRITE),
  APPEND(11, Right.WRITE),
  APPEND_RESPONSE(12, Right.NONE),
  COMMIT(13, Right.WRITE),
  TRIM(14, Right.WRITE),
  DELETE(15, Right.WRITE),
  GET_STATUS(16, Right.READ),
  STATUS_RESPONSE(17, Right.NONE),
  COMPLETE_TAIL(18, Right.READ),

  FETCH_TAIL(19, Right.WRITE),
  READ(20, Right.READ),
  RECORDS(21, Right.NONE),
  SUBSCRIBE(22, Right.READ),
  GRANT_CREDIT(23, Right.CONNECT),
  CANCEL(24, Right.CONNECT),
  LIST_METADATA_LOGS(25, Right.CONNECT),
  REPLICA_PAGE(26, Right.NONE),
  DECLARE_LOAD(27, Right.WRITE_ANY),
  NODE_LOAD(28, Right.NONE),

  // Codes 80-89: consumers. The handlers check the rights to each consumer and log.
  CHANGE_CONSUMER(80, Right.CONNECT),
  STORE_CURSORS(81, Right.CONNECT),
  STORE_CURSORS_RESPONSE(82, Right.NONE),
  GET_RELEASE_LIMITS(83, Right.PEER),
  RELEASE_LIMITS(84, Right.NONE),
  WATCH_LOGS(85, Right.CONNECT),
  CHANGED_LOGS(86, Right.NONE),
  START_RESTORE(145, Right.ADMIN),
  ASSIGN_CONSUMER(87, Right.ADMIN),
  RESET_CONSUMERS(88, Right.WRITE),
  LIST_SEGMENT_STATES(187, Right.CONNECT),
  STORE_CURSOR_BATCH(188, Right.CONNECT),
  STORE_CURSOR_BATCH_RESPONSE(189, Right.NONE),

  IDENTIFY_CLIENT(61, Right.CONNECT),
  IDENTIFY_PEER(60, Right.PEER),
  CONFIRM_STATE(70, Right.PEER),
  RECORD_START(74, Right.PEER),
  RECORD_JOINS(75, Right.PEER),
  JOIN_READ(30, Right.PEER),
  RELAY(31, Right.PEER),
  COMPARE_DIGESTS(71, Right.PEER),
  COMPARE_DIGESTS_RESPONSE(72, Right.NONE),
  SYNCHRONIZE(32, Right.PEER),
  SYNCHRONIZE_RESPONSE(33, Right.NONE),
  CHECK_RANGES(38, Right.PEER),
  CHECK_RANGES_RESPONSE(39, Right.NONE),
  HEAP_USAGE(212, Right.PEER),

  /** A node checks the right to each log when it binds the log's slot. */
  BIND_SLOTS(120, Right.WRITE_ANY),
  APPEND_FRAME(121, Right.WRITE_ANY),
  FRAME_ACK(122, Right.NONE),
  RENEW_LEASES(123, Right.WRITE_ANY),
  OPEN_SEGMENTS(124, Right.NONE),

  /** The target checks the caller's right to the enclosed request. */
  FORWARD(170, Right.CONNECT),
  FORWARDED_REQUEST(171, Right.PEER),
  FORWARD_FAILURE(172, Right.NONE),

  // Codes 40-59: node reports and administration.
  GET_NODE_REPORT(41, Right.CONNECT),
  PROBE_NODE(42, Right.PEER),
  NODE_REPORT(43, Right.NONE),
  CHANGE_NODE(44, Right.ADMIN),
  START_REBALANCE(45, Right.ADMIN),
  CHECK_NODE(56, Right.CONNECT),
  NODE_CHECK(57, Right.NONE),
  TRUST_DISKS(52, Right.ADMIN),
  RAISE_FEATURE_LEVEL(54, Right.ADMIN),

  /** Versions 0.1 and 0.2 refuse this code, which is how a migrating node detects them. */
  GET_NODE_METADATA(53, Right.CONNECT),
  PREPARE_REBUILD(55, Right.ADMIN),
  NODE_METADATA(51, Right.NONE),

  /** The response omits the logs that the sender may not read. */
  LIST_SEGMENT_USAGE(46, Right.CONNECT),
  SEGMENT_USAGE_PAGE(47, Right.NONE),
  MEASURE_SEGMENTS(48, Right.PEER),
  MEASURE_SEGMENTS_RESPONSE(49, Right.NONE),
  LIST_SLOW_LOGS(130, Right.CONNECT),
  /** Also the request in which a writer answers a node. */
  SLOW_LOGS(131, Right.WRITE_ANY),
  ;

  /** What the sender of a message to a node must be allowed to do. */
  public enum Right {
    /** A response; a node never accepts it as a request. */
    NONE,
    CONNECT,
    READ,
    CONSUME,
    WRITE,
    /** WRITE on at least one prefix. */
    WRITE_ANY,
    ADMIN,
    PEER
  }

  public static final int CODE_COUNT = 256;

  private static final @Nullable MessageType[] TYPE_BY_CODE = new MessageType[CODE_COUNT];

  static {
    for (MessageType type : values()) {
      if (TYPE_BY_CODE[type.code] != null) {
        throw new IllegalStateException("Two message types have one code: code=" + type.code);
      }
      TYPE_BY_CODE[type.code] = type;
    }
  }

  private final int code;
  private final Right requiredRight;

  MessageType(int code, Right requiredRight) {
    this.code = code;
    this.requiredRight = requiredRight;
  }

  static Message decodeMessage(ByteBuf in) {
    int code = in.readUnsignedByte();
    MessageType type = TYPE_BY_CODE[code];
    if (type == null) {
      throw new MalformedDataException("Unknown message type: code=" + code);
    }
    return MessageCodec.decodeMessage(type, in);
  }

  public int getCode() {
    return code;
  }

  public Right getRequiredRight() {
    return requiredRight;
  }
}
