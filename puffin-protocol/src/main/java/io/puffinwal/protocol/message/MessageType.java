package io.puffinwal.protocol.message;

import io.netty.buffer.ByteBuf;
import io.puffinwal.protocol.MalformedDataException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Every message's code on the wire, its decoder and the right that a node requires for it. */
@SuppressWarnings("ImmutableEnumChecker") // The decoders are stateless.
public enum MessageType {
  HELLO(1, Right.CONNECT, Hello::decode),
  WELCOME(2, Right.NONE, Welcome::decode),
  FAILURE(3, Right.NONE, Failure::decode),
  PING(4, Right.CONNECT, in -> new Ping()),
  STATE_NOTICE(5, Right.NONE, StateNotice::decode),
  GET_CLUSTER_STATE(6, Right.CONNECT, in -> new GetClusterState()),
  CLUSTER_STATE_RESPONSE(7, Right.NONE, ClusterStateResponse::decode),
  GET_CLUSTER_DELTA(8, Right.CONNECT, GetClusterDelta::decode),
  CLUSTER_DELTA(9, Right.NONE, ClusterDelta::decode),

  SEAL(10, Right.WRITE, Seal::decode),
  APPEND(11, Right.WRITE, Append::decode),
  APPEND_RESPONSE(12, Right.NONE, AppendResponse::decode),
  COMMIT(13, Right.WRITE, Commit::decode),
  TRIM(14, Right.WRITE, Trim::decode),
  DELETE(15, Right.WRITE, Delete::decode),
  GET_STATUS(16, Right.READ, GetStatus::decode),
  STATUS_RESPONSE(17, Right.NONE, StatusResponse::decode),
  COMPLETE_TAIL(18, Right.READ, CompleteTail::decode),

  FETCH_TAIL(19, Right.WRITE, FetchTail::decode),
  READ(20, Right.READ, Read::decode),
  RECORDS(21, Right.NONE, Records::decode),
  SUBSCRIBE(22, Right.READ, Subscribe::decode),
  GRANT_CREDIT(23, Right.CONNECT, GrantCredit::decode),
  CANCEL(24, Right.CONNECT, in -> new Cancel()),
  LIST_METADATA_LOGS(25, Right.CONNECT, ListMetadataLogs::decode),
  REPLICA_PAGE(26, Right.NONE, ReplicaPage::decode),
  DECLARE_LOAD(27, Right.WRITE_ANY, DeclareLoad::decode),
  NODE_LOAD(28, Right.NONE, NodeLoad::decode),

  IDENTIFY_PEER(60, Right.PEER, in -> new IdentifyPeer()),
  CONFIRM_STATE(70, Right.PEER, ConfirmState::decode),
  JOIN_READ(30, Right.PEER, JoinRead::decode),
  RELAY(31, Right.PEER, Relay::decode),
  COMPARE_DIGESTS(71, Right.PEER, CompareDigests::decode),
  COMPARE_DIGESTS_RESPONSE(72, Right.NONE, CompareDigestsResponse::decode),
  SYNCHRONIZE(32, Right.PEER, Synchronize::decode),
  SYNCHRONIZE_RESPONSE(33, Right.NONE, SynchronizeResponse::decode),
  CHECK_RANGES(38, Right.PEER, CheckRanges::decode),
  CHECK_RANGES_RESPONSE(39, Right.NONE, CheckRangesResponse::decode),

  /** A node checks the right to each log when it binds the log's slot. */
  BIND_SLOTS(120, Right.WRITE_ANY, BindSlots::decode),
  APPEND_FRAME(121, Right.WRITE_ANY, AppendFrame::decode),
  FRAME_ACK(122, Right.NONE, FrameAck::decode),

  // Codes 40-59: node reports and administration.
  REPORT_SLOW_NODE(40, Right.WRITE_ANY, ReportSlowNode::decode),
  GET_NODE_REPORT(41, Right.CONNECT, in -> new GetNodeReport()),
  PROBE_NODE(42, Right.PEER, ProbeNode::decode),
  NODE_REPORT(43, Right.NONE, NodeReport::decode),
  CHANGE_NODE(44, Right.ADMIN, ChangeNode::decode),
  START_REBALANCE(45, Right.ADMIN, in -> new StartRebalance()),
  CHECK_NODE(56, Right.CONNECT, in -> new CheckNode()),
  NODE_CHECK(57, Right.NONE, NodeCheck::decode),
  TRUST_DISKS(52, Right.ADMIN, TrustDisks::decode),
  GET_NODE_METADATA(50, Right.CONNECT, in -> new GetNodeMetadata()),
  NODE_METADATA(51, Right.NONE, NodeMetadata::decode),

  /** The response omits the logs that the sender may not read. */
  LIST_SEGMENT_USAGE(46, Right.CONNECT, ListSegmentUsage::decode),
  SEGMENT_USAGE_PAGE(47, Right.NONE, SegmentUsagePage::decode),
  MEASURE_SEGMENTS(48, Right.PEER, MeasureSegments::decode),
  MEASURE_SEGMENTS_RESPONSE(49, Right.NONE, MeasureSegmentsResponse::decode),
  ;

  /** What the sender of a message to a node must be allowed to do. */
  public enum Right {
    /** A response; a node never accepts it as a request. */
    NONE,
    CONNECT,
    READ,
    WRITE,
    /** WRITE on at least one prefix. */
    WRITE_ANY,
    ADMIN,
    PEER
  }

  private static final @Nullable MessageType[] TYPE_BY_CODE = new MessageType[256];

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
  private final Function<ByteBuf, Message> decoder;

  MessageType(int code, Right requiredRight, Function<ByteBuf, Message> decoder) {
    this.code = code;
    this.requiredRight = requiredRight;
    this.decoder = decoder;
  }

  static Message decodeMessage(ByteBuf in) {
    int code = in.readUnsignedByte();
    MessageType type = TYPE_BY_CODE[code];
    if (type == null) {
      throw new MalformedDataException("Unknown message type: code=" + code);
    }
    return type.decoder.apply(in);
  }

  int getCode() {
    return code;
  }

  public Right getRequiredRight() {
    return requiredRight;
  }
}
