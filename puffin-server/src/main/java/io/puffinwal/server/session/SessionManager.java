package io.puffinwal.server.session;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.Release;
import io.puffinwal.protocol.message.ClientGroup;
import io.puffinwal.protocol.message.ClusterStateResponse;
import io.puffinwal.protocol.message.Failure;
import io.puffinwal.protocol.message.ForwardedRequest;
import io.puffinwal.protocol.message.GetClusterDelta;
import io.puffinwal.protocol.message.Hello;
import io.puffinwal.protocol.message.IdentifyClient;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.protocol.message.Ping;
import io.puffinwal.protocol.message.StateNotice;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.protocol.message.Welcome;
import io.puffinwal.runtime.Connection;
import io.puffinwal.runtime.ConnectionListener;
import io.puffinwal.runtime.EventLoop;
import io.puffinwal.runtime.RequestScope;
import io.puffinwal.runtime.SchedulingGroup;
import io.puffinwal.server.access.AccessPolicy;
import io.puffinwal.server.metadata.ClusterStateStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Accepts connections, verifies their handshake and announces new states. */
public final class SessionManager {
  private static final Logger LOGGER = LoggerFactory.getLogger(SessionManager.class);
  private static final Duration SILENCE_CHECK_INTERVAL = Duration.ofSeconds(10);
  private static final Duration PARTIAL_FRAME_NOTICE_INTERVAL = Duration.ofSeconds(2);

  /** Counting checks instead of time keeps a pause of this node from closing its connections. */
  private static final int MAX_SILENT_CHECK_COUNT = 3;

  private static final Pattern VERSION_PATTERN = Pattern.compile("[0-9][0-9A-Za-z.-]{0,31}");

  private final EventLoop loop;
  private final String nodeId;
  private final ClusterStateStore cluster;
  private final Dispatcher dispatcher;
  private final SessionBudget budget;
  private final FlowControl flowControl;
  private final Set<ServerSession> sessions = new LinkedHashSet<>();

  private AccessPolicy accessPolicy;
  private Set<String> registeredNodeIds;
  private long lastSessionId;
  private int sessionFeatureLevel;

  public SessionManager(
      EventLoop loop,
      String nodeId,
      ClusterStateStore cluster,
      AccessPolicy accessPolicy,
      Dispatcher dispatcher,
      SessionBudget budget,
      FlowControl flowControl) {
    this.loop = loop;
    this.nodeId = nodeId;
    this.cluster = cluster;
    this.accessPolicy = accessPolicy;
    this.dispatcher = dispatcher;
    this.budget = budget;
    this.flowControl = flowControl;
    registeredNodeIds = cluster.getState().nodes().keySet();

    dispatcher.register(
        MessageType.CANCEL,
        (session, requestId, request) -> ((ServerSession) session).cancelRequest(requestId));
    dispatcher.register(
        MessageType.IDENTIFY_CLIENT,
        IdentifyClient.class,
        (session, requestId, request) -> ((ServerSession) session).setVersion(request.version()));
    dispatcher.register(
        MessageType.IDENTIFY_PEER,
        (session, requestId, request) -> ((ServerSession) session).account.markAsPeer());
    dispatcher.register(
        MessageType.GET_CLUSTER_STATE,
        (session, requestId, request) ->
            session.respond(requestId, new ClusterStateResponse(cluster.getState())));
    dispatcher.register(
        MessageType.GET_CLUSTER_DELTA,
        (session, requestId, request) ->
            cluster
                .getConfirmedState()
                .describeChanges(
                    (GetClusterDelta) request, response -> session.respond(requestId, response)));
    dispatcher.register(
        MessageType.FORWARDED_REQUEST,
        ForwardedRequest.class,
        (session, requestId, request) ->
            ForwardedSession.executeRequest(
                session, requestId, request, dispatcher, this.accessPolicy, registeredNodeIds));
    new SlowLogService(loop, sessions).registerHandlers(dispatcher);
    cluster.addListener(state -> closeOlderSessions(state.featureLevel()));
    cluster.addListener(this::closeSessionsOfRemovedNodes);
    cluster.getConfirmedState().addListener(this::announceToWriters);
  }

  public ConnectionListener acceptConnection(Connection connection, SessionAudit audit) {
    ServerSession session = new ServerSession(connection, audit);
    budget.addAccount(session.account);
    return session;
  }

  /**
   * Applies {@code newPolicy} to established sessions too. One that loses any right is closed,
   * which ends its slot bindings, subscriptions and queued reads; its client repeats what it still
   * may.
   */
  public void setAccessPolicy(AccessPolicy newPolicy) {
    AccessPolicy previous = accessPolicy;
    accessPolicy = newPolicy;
    Map<@Nullable String, Boolean> isRetainedByPrincipal = new HashMap<>();
    for (ServerSession session : List.copyOf(sessions)) {
      session.loadRights();
      if (!isRetainedByPrincipal.computeIfAbsent(
          session.getPrincipal(), principal -> newPolicy.retainsRights(previous, principal))) {
        session.revokeAccess(
            "the access rules have revoked a right of principal=" + session.getPrincipal());
      }
    }
  }

  private void closeSessionsOfRemovedNodes(ClusterState state) {
    boolean isNodeRemoved = !state.nodes().keySet().containsAll(registeredNodeIds);
    registeredNodeIds = state.nodes().keySet();
    if (isNodeRemoved) {
      sessions.stream()
          .filter(ServerSession::isUnregisteredNode)
          .toList()
          .forEach(
              session ->
                  session.revokeAccess(
                      "the cluster has removed the node of principal=" + session.getPrincipal()));
    }
  }

  /** Returns the connections of client libraries by principal and release. */
  public List<ClientGroup> listClients() {
    Map<List<?>, ClientGroup> groups = new LinkedHashMap<>();
    for (ServerSession session : sessions) {
      if (!session.release.version().equals(Release.UNKNOWN.version())) {
        String principal = Objects.requireNonNullElse(session.getPrincipal(), "");
        groups.merge(
            List.of(principal, session.release),
            new ClientGroup(principal, session.release, session.getRemoteHost(), 1),
            (first, _) ->
                new ClientGroup(
                    principal, first.release(), first.host(), first.connectionCount() + 1));
      }
    }
    return List.copyOf(groups.values());
  }

  /** A client can connect between the check for a new level and its commit. */
  private void closeOlderSessions(int newFeatureLevel) {
    if (newFeatureLevel != sessionFeatureLevel) {
      sessionFeatureLevel = newFeatureLevel;
      sessions.stream()
          .filter(session -> session.release.maxFeatureLevel() < newFeatureLevel)
          .toList()
          .forEach(
              session -> session.disconnect("the feature level has risen to " + newFeatureLevel));
    }
  }

  public int getSessionCount() {
    return sessions.size();
  }

  /**
   * A writer must know a new generation before it can count its acknowledgements. Other clients
   * learn the version from their pings, and peers from the metadata store; telling them all would
   * cost nodes x connections messages per change.
   */
  private void announceToWriters() {
    for (ServerSession session : sessions) {
      if (session.trafficClass.isAppend()) {
        session.announceState();
      }
    }
  }

  private final class ServerSession
      implements Session, ConnectionListener, FlowControl.Source, FrameReservation.Listener {
    private final long id = ++lastSessionId;
    private final SessionAccount account;
    private final SessionAudit audit;
    private final Map<Long, RequestScope> openRequests = new HashMap<>();
    private final EventLoop.Timer silenceTimer;
    private final List<Runnable> closeListeners = new ArrayList<>();
    private Connection connection;
    private long announcedHistoryNumber;

    /** Null until the handshake. */
    private FlowControl.@Nullable Gate gate;

    /** Null unless an incomplete frame waits for its reservation. */
    private EventLoop.@Nullable Timer frameWaitTimer;

    private AccessPolicy.Rights rights = (right, name) -> false;
    private TrafficClass trafficClass = TrafficClass.CONTROL;
    private int silentCheckCount;
    private Release release = Release.UNKNOWN;
    private long nextNoticeNanos;
    private boolean hasPartialFrame;
    private boolean isAccepted;
    private boolean isPaused;
    private boolean isClosed;
    private boolean hasLoggedLimit;

    ServerSession(Connection connection, SessionAudit audit) {
      this.audit = audit;
      this.connection = connection;
      account = new SessionAccount(loop, budget, connection, this::disconnect);
      silenceTimer = loop.schedulePeriodically(SILENCE_CHECK_INTERVAL, this::checkSilence);
    }

    /** Ends a connection without a handshake, or whose client has vanished: clients ping. */
    private void checkSilence() {
      if (!isReadPaused() && !isClosed && ++silentCheckCount >= MAX_SILENT_CHECK_COUNT) {
        disconnect(
            "received no %s for %d s"
                .formatted(
                    isAccepted ? "data" : "handshake",
                    SILENCE_CHECK_INTERVAL.toSeconds() * silentCheckCount));
      }
    }

    /** The check that ends the current interval does not count. */
    private void recordActivity() {
      silentCheckCount = isAccepted ? -1 : silentCheckCount;
    }

    @Override
    public void handleMessage(long requestId, Message message) {
      if (isClosed) {
        return;
      }
      if (gate == null) {
        handleHello(requestId, message);
      } else {
        gate.startRequest();
        handleRequest(requestId, message);
        gate.finishRequest();
      }
      recordActivity();
    }

    private void handleRequest(long requestId, Message message) {
      if (message instanceof Ping) {
        account.sendMessage(requestId, cluster.getConfirmedState().createNotice());
      } else {
        account.recordRequest();
        audit.startRequest(requestId, message);
        dispatcher.dispatch(this, requestId, message);
        audit.finishHandler();
      }
    }

    @Override
    public void handlePartialFrame(int receivedBytes, int bufferBytes) {
      recordActivity();
      account.recordSocketRead(receivedBytes, bufferBytes);
      // The sender's pings are queued behind this frame, and it disconnects from a silent node.
      long nowNanos = loop.getNanoTime();
      if (!isAccepted || bufferBytes == 0) {
        hasPartialFrame = false;
      } else if (!hasPartialFrame) {
        hasPartialFrame = true;
        nextNoticeNanos = nowNanos + PARTIAL_FRAME_NOTICE_INTERVAL.toNanos();
      } else if (nowNanos - nextNoticeNanos >= 0) {
        nextNoticeNanos = nowNanos + PARTIAL_FRAME_NOTICE_INTERVAL.toNanos();
        announceState();
      }
    }

    private void loadRights() {
      rights = accessPolicy.getRights(connection.getPrincipal());
      connection.setAppendAllowed(rights.isAllowed(MessageType.Right.WRITE_ANY, null));
    }

    boolean isUnregisteredNode() {
      return accessPolicy.isUnregisteredNode(getPrincipal(), registeredNodeIds);
    }

    void revokeAccess(String cause) {
      disconnect(cause);
      // Until the socket has closed, a new session of the principal could inherit the bindings.
      handleClose(cause);
    }

    private void handleHello(long requestId, Message message) {
      // R23: the node that rebuilds a lost metadata store may be registered only in a lost state.
      if (isUnregisteredNode() && (message instanceof Hello || cluster.findRefusal().isEmpty())) {
        refuse(
            Failure.Code.PERMISSION_DENIED, AccessPolicy.describeUnregisteredNode(getPrincipal()));
        return;
      }
      loadRights();
      UUID clusterId = cluster.getState().clusterId();
      int featureLevel = cluster.getState().featureLevel();
      if (message.getType() == MessageType.GET_NODE_METADATA
          || message.getType() == MessageType.PREPARE_REBUILD) {
        dispatcher.dispatch(this, requestId, message);
      } else if (!(message instanceof Hello hello)) {
        refuse(Failure.Code.INVALID_REQUEST, "Expected HELLO, received " + message.getType());
      } else if (!hello.matchesIdentity(clusterId, nodeId)) {
        refuse(
            Failure.Code.WRONG_IDENTITY,
            "Wrong node: expected clusterId=%s nodeId=%s, reached clusterId=%s nodeId=%s"
                .formatted(hello.clusterId(), hello.nodeId(), clusterId, nodeId));
      } else if (hello.minVersion() > featureLevel || hello.maxVersion() < featureLevel) {
        refuseHello(
            Failure.Code.UNSUPPORTED_VERSION,
            "No common protocol version: clientVersions=%d-%d nodeVersion=%d. Upgrade the older side."
                .formatted(hello.minVersion(), hello.maxVersion(), featureLevel));
      } else if (!rights.isAllowed(MessageType.Right.CONNECT, null)) {
        refuseHello(
            Failure.Code.PERMISSION_DENIED,
            AccessPolicy.describeMissingRule(connection.getPrincipal()));
      } else {
        isAccepted = true;
        release = new Release(release.version(), hello.maxVersion());
        trafficClass = hello.trafficClass();
        if (trafficClass == TrafficClass.BULK) {
          connection = account.offloadSocket();
        } else {
          account.enableFrameReservations(this);
        }
        gate = flowControl.openGate(getPrincipal(), trafficClass, this);
        sessions.add(this);
        connection.send(0, new Welcome(featureLevel, clusterId, nodeId));
        announceState();
      }
    }

    /** The version becomes a label of a metric, so it must be short and plain. */
    void setVersion(String version) {
      if (!VERSION_PATTERN.matcher(version).matches()) {
        throw new InvalidRequestException("Client version does not match " + VERSION_PATTERN);
      }
      release = new Release(version, release.maxFeatureLevel());
    }

    /** The client treats this as permanent, so the hello must name this node or none. */
    private void refuseHello(Failure.Code code, String description) {
      refuse(Failure.ofHelloRefusal(code, description));
    }

    private void refuse(Failure.Code code, String description) {
      refuse(new Failure(code, description));
    }

    private void refuse(Failure failure) {
      isClosed = true;
      dispatcher.countFailure(failure.code());
      audit.recordResponse(0, failure);
      connection.send(0, failure);
      connection.close();
    }

    private void disconnect(String cause) {
      LOGGER.warn("Disconnecting client={}: {}", account.getClientName(), cause);
      isClosed = true;
      dispatcher.countFailure(Failure.Code.UNAVAILABLE);
      account.close();
      connection.send(0, Failure.ofUnavailable(cause));
      connection.abort();
    }

    @Override
    public void setMaxReadBytes(int byteCount) {
      connection.setMaxReadBytes(byteCount);
    }

    @Override
    public void setPaused(boolean isPaused) {
      this.isPaused = isPaused;
      updateReadEnabled();
    }

    @Override
    public void handleWaitStart() {
      // The sender's pings are not read meanwhile, and it disconnects from a silent node.
      frameWaitTimer =
          loop.schedulePeriodically(PARTIAL_FRAME_NOTICE_INTERVAL, this::announceState);
      updateReadEnabled();
    }

    @Override
    public void handleWaitEnd(int reservedBytes) {
      Objects.requireNonNull(frameWaitTimer).cancel();
      frameWaitTimer = null;
      account.recordFrameReservation(reservedBytes);
      updateReadEnabled();
    }

    private boolean isReadPaused() {
      return isPaused || frameWaitTimer != null;
    }

    private void updateReadEnabled() {
      account.setReadPaused(isReadPaused());
      connection.setReadEnabled(!isReadPaused());
    }

    @Override
    public @Nullable RequestScope openRequest(long requestId, RequestKind kind) {
      RequestScope scope = account.tryOpenRequest(kind);
      if (scope == null) {
        Failure refusal = budget.createLimitFailure(account);
        if (!hasLoggedLimit && !isClosed) {
          hasLoggedLimit = true;
          LOGGER.warn(
              "Refusing requests of client={}: {}", account.getClientName(), refusal.description());
        }
        respond(requestId, refusal);
        return null;
      }
      openRequests.put(requestId, scope);
      scope.openChild(() -> openRequests.remove(requestId, scope));
      return scope;
    }

    void cancelRequest(long requestId) {
      audit.abandonRequest(requestId);
      RequestScope scope = openRequests.get(requestId);
      if (scope != null) {
        scope.close();
      }
    }

    @Override
    public boolean isPeer() {
      return account.isPeer();
    }

    @Override
    public void setResponseGroup(SchedulingGroup group) {
      account.setBufferGroup(group);
    }

    @Override
    public void setWritabilityListener(Runnable listener) {
      account.setWritabilityListener(listener);
    }

    /** R26: a new history number must precede every later acknowledgement. */
    void announceState() {
      StateNotice notice = cluster.getConfirmedState().createNotice();
      if (isWritable() || notice.historyNumber() != announcedHistoryNumber) {
        announcedHistoryNumber = notice.historyNumber();
        account.sendMessage(0, notice);
      }
    }

    @Override
    public boolean isBlocked() {
      return !account.isWritable() && budget.isBufferMemoryLow();
    }

    @Override
    public void handleClose(String cause) {
      isClosed = true;
      silenceTimer.cancel();
      sessions.remove(this);
      if (gate != null) {
        gate.close();
      }
      audit.abandonAllRequests();
      account.close();
      closeListeners.forEach(Runnable::run);
      closeListeners.clear();
    }

    @Override
    public void respond(long requestId, Message response) {
      if (response instanceof Failure failure) {
        dispatcher.countFailure(failure.code());
      }
      audit.recordResponse(requestId, response);
      relayResponse(requestId, response);
    }

    @Override
    public void relayResponse(long requestId, Message response) {
      if (requestId != 0 && !isClosed) {
        account.sendMessage(requestId, response);
      }
    }

    @Override
    public long getId() {
      return id;
    }

    @Override
    public void sendNotice(Message notice) {
      if (!isClosed) {
        account.sendMessage(0, notice);
      }
    }

    @Override
    public @Nullable String getPrincipal() {
      return connection.getPrincipal();
    }

    @Override
    public TrafficClass getTrafficClass() {
      return trafficClass;
    }

    @Override
    public String getRemoteHost() {
      return connection.getRemoteHost();
    }

    @Override
    public AccessPolicy.Rights getRights() {
      return rights;
    }

    @Override
    public SessionAudit getAudit() {
      return audit;
    }

    @Override
    public boolean isWritable() {
      return account.isWritable();
    }

    @Override
    public boolean isClosed() {
      return isClosed;
    }

    @Override
    public void addCloseListener(Runnable listener) {
      closeListeners.add(listener);
    }
  }
}
