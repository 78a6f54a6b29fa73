package io.puffinwal.server.hold;

import io.puffinwal.protocol.ConsumerName;
import io.puffinwal.protocol.Wire;
import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.ConsumerFlags;
import io.puffinwal.protocol.cluster.ConsumerRegistration;
import io.puffinwal.protocol.cluster.ConsumerRegistry;
import io.puffinwal.protocol.cluster.Release;
import io.puffinwal.protocol.message.AssignConsumer;
import io.puffinwal.protocol.message.ChangeConsumer;
import io.puffinwal.protocol.message.ClusterStateResponse;
import io.puffinwal.protocol.message.Failure;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.protocol.message.ResetConsumers;
import io.puffinwal.protocol.message.Result;
import io.puffinwal.protocol.message.StartRestore;
import io.puffinwal.protocol.message.StateNotice;
import io.puffinwal.protocol.message.StoreCursorsResponse;
import io.puffinwal.runtime.RequestScope;
import io.puffinwal.server.access.AccessPolicy;
import io.puffinwal.server.metadata.ClusterStateStore;
import io.puffinwal.server.replica.AdmissionPolicy;
import io.puffinwal.server.replica.NodeContext;
import io.puffinwal.server.replica.Partition;
import io.puffinwal.server.replica.ReplicaTable;
import io.puffinwal.server.session.Dispatcher;
import io.puffinwal.server.session.InvalidRequestException;
import io.puffinwal.server.session.Session;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * R26: executes {@link ChangeConsumer}, {@link AssignConsumer}, {@link StartRestore} and {@link
 * ResetConsumers} requests on the cluster state. Not thread-safe.
 */
public final class RegistryService {
  private static final Logger LOGGER = LoggerFactory.getLogger(RegistryService.class);

  /** With the largest memberships, the state must still fit in one value of the metadata store. */
  static final int MAX_REGISTRY_BYTES = 128 << 10;

  /** Bounds the requests that wait for the metadata store, and those that wait for peers. */
  private static final int MAX_PENDING_COUNT = 256;

  private static final Failure OUTDATED =
      Failure.ofUnavailable("the node has another version of the consumer's registration");

  private final NodeContext context;
  private final ClusterStateStore cluster;
  private final RandomGenerator random;
  private final ReplicaTable table;
  private final AdmissionPolicy admission;
  private final Supplier<AccessPolicy> accessPolicy;
  private int pendingCount;
  private int pendingQueryCount;

  public RegistryService(NodeContext context, Supplier<AccessPolicy> accessPolicy) {
    this.context = context;
    cluster = context.cluster();
    random = context.loop().getRandom();
    table = context.table();
    admission = table.getAdmissionPolicy();
    this.accessPolicy = accessPolicy;
  }

  public void registerHandlers(Dispatcher dispatcher) {
    dispatcher.register(MessageType.CHANGE_CONSUMER, ChangeConsumer.class, this::handleChange);
    dispatcher.register(MessageType.ASSIGN_CONSUMER, AssignConsumer.class, this::handleAssignment);
    dispatcher.register(MessageType.START_RESTORE, StartRestore.class, this::handleRestore);
    dispatcher.register(MessageType.RESET_CONSUMERS, ResetConsumers.class, this::handleReset);
  }

  private void handleChange(Session session, long requestId, ChangeConsumer request) {
    Change change = new Change(session, request);
    ClusterState state = cluster.getState();
    if (change.applyTo(state).consumers().equals(state.consumers())) {
      // An open of a registered consumer does not wait for the metadata store.
      session.respond(requestId, change.createResponse());
    } else {
      submitChange(session, requestId, change::applyTo, change::createResponse);
    }
  }

  private void handleAssignment(Session session, long requestId, AssignConsumer request) {
    Assignment assignment = new Assignment(request);
    submitChange(session, requestId, assignment::applyTo, assignment::createResponse);
  }

  private void handleRestore(Session session, long requestId, StartRestore request) {
    var restore = new RestoreChange(request, random);
    submitChange(
        session, requestId, restore::applyTo, () -> restore.createResponse(cluster.getState()));
  }

  private void handleReset(Session session, long requestId, ResetConsumers request) {
    Partition partition = table.getPartition(request.id().partition());
    if (!hasRegisteredConsumer(request)) {
      // The cursor of a dropped consumer does not make an open wait for the metadata store.
      session.respond(requestId, createResetResponse(partition, request));
      return;
    }
    if (pendingQueryCount == MAX_PENDING_COUNT) {
      session.respond(
          requestId, Failure.ofUnavailable(pendingQueryCount + " resets are being verified"));
      return;
    }
    RequestScope scope = session.openRequest(requestId);
    if (scope != null) {
      pendingQueryCount++;
      new LostCursorQuery(
              context,
              request.id().name(),
              lostIds -> {
                pendingQueryCount--;
                if (!scope.isClosed()) {
                  scope.close();
                  submitReset(session, requestId, request, lostIds);
                }
              })
          .start();
    }
  }

  /** Resets only the consumers of {@code request} that are also in {@code lostIds}. */
  private void submitReset(
      Session session, long requestId, ResetConsumers request, List<Long> lostIds) {
    Partition partition = table.getPartition(request.id().partition());
    var verified =
        new ResetConsumers(
            request.id(), lostIds.stream().filter(request.consumerIds()::contains).toList());
    if (!hasRegisteredConsumer(verified)) {
      session.respond(requestId, createResetResponse(partition, request));
      return;
    }
    LOGGER.warn(
        "Resetting consumers whose cursors exceed the end of a log that has lost records: log={} consumerIds={}",
        verified.id().name(),
        verified.consumerIds());
    submitChange(
        session,
        requestId,
        state -> resetConsumers(state, verified),
        () -> createResetResponse(partition, request));
  }

  /** The failure is retryable, because only a voter outside the read quorum may have a cursor. */
  private Message createResetResponse(Partition partition, ResetConsumers request) {
    return hasRegisteredConsumer(request)
        ? Failure.ofUnavailable(
            "the node cannot verify that the consumers' cursors exceed the end of log="
                + request.id().name())
        : new StoreCursorsResponse(
            partition.isServing() ? Result.OK : Result.NOT_VOTER,
            partition.getMemberId(),
            partition.getGeneration(),
            cluster.getState().version());
  }

  private boolean hasRegisteredConsumer(ResetConsumers request) {
    return !resetConsumers(cluster.getState(), request).equals(cluster.getState());
  }

  private static ClusterState resetConsumers(ClusterState state, ResetConsumers request) {
    return state.withConsumers(
        state
            .consumers()
            .resetCursors(
                state.version(),
                consumer ->
                    consumer.holdsLog(request.id().name())
                        && !Collections.disjoint(consumer.ids(), request.consumerIds())));
  }

  private void submitChange(
      Session session,
      long requestId,
      UnaryOperator<ClusterState> change,
      Supplier<Message> response) {
    if (pendingCount == MAX_PENDING_COUNT) {
      session.respond(
          requestId, Failure.ofUnavailable(pendingCount + " changes are waiting for ZooKeeper"));
      return;
    }
    RequestScope scope = session.openRequest(requestId);
    if (scope != null) {
      pendingCount++;
      cluster.update(
          current -> scope.isClosed() ? current : change.apply(current),
          () -> {
            pendingCount--;
            if (!scope.isClosed()) {
              scope.close();
              session.respond(requestId, response.get());
            }
          });
    }
  }

  /** Sets the owner of every registration of one name. */
  private final class Assignment {
    /** RFC 5280 limits a certificate's common name to this length. */
    private static final int MAX_PRINCIPAL_LENGTH = 64;

    private final AssignConsumer request;
    private @Nullable Failure refusal;

    Assignment(AssignConsumer request) {
      this.request = request;
      if (request.principal().length() > MAX_PRINCIPAL_LENGTH) {
        throw new InvalidRequestException(
            "The principal is too long: length=%d maxLength=%d"
                .formatted(request.principal().length(), MAX_PRINCIPAL_LENGTH));
      }
    }

    Message createResponse() {
      return refusal != null ? refusal : new ClusterStateResponse(cluster.getState());
    }

    ClusterState applyTo(ClusterState state) {
      ConsumerRegistry registry = state.consumers();
      refusal =
          registry.isMigrated()
              ? new Failure(
                  Failure.Code.INVALID_REQUEST, "No such consumer: consumer=" + request.name())
              : Failure.ofUnavailable("the consumers of version 0.2 are not migrated yet");
      for (ConsumerRegistration consumer : state.consumers().listByName(request.name())) {
        refusal =
            ConsumerAccess.checkAssignment(
                accessPolicy.get(), request.principal(), consumer.name());
        if (refusal != null) {
          return state;
        }
        if (!consumer.principal().equals(request.principal())) {
          registry =
              registry.putConsumer(
                  consumer.createRevision(request.principal(), consumer.isDropping()));
        }
      }
      return registry.equals(state.consumers()) ? state : state.withConsumers(registry);
    }
  }

  private final class Change {
    private final Session session;
    private final ChangeConsumer request;
    private final ConsumerName name;
    private @Nullable Failure refusal;

    Change(Session session, ChangeConsumer request) {
      this.session = session;
      this.request = request;
      try {
        name = ConsumerName.of(request.name(), request.logPrefix());
      } catch (IllegalArgumentException e) {
        throw new InvalidRequestException(String.valueOf(e.getMessage()));
      }
    }

    Message createResponse() {
      return refusal != null ? refusal : new StateNotice(cluster.getState().version());
    }

    ClusterState applyTo(ClusterState state) {
      ConsumerRegistry registry = state.consumers();
      ConsumerRegistration existing = registry.findById(request.consumerId());
      refusal = OUTDATED;
      if (state.version() < request.stateVersion()
          || (!registry.isMigrated() && request.operation() == ChangeConsumer.Operation.OPEN)
          || (existing != null && !existing.name().equals(name))) {
        return state;
      }
      if (!request.getFlags().equals(ConsumerFlags.NONE)
          && state.featureLevel() < Release.RELEASE_040_FEATURE_LEVEL) {
        refusal =
            new Failure(
                Failure.Code.INVALID_REQUEST,
                "A consumer's flags need feature level 6: featureLevel=" + state.featureLevel());
        return state;
      }
      ConsumerRegistry changed =
          request.operation() == ChangeConsumer.Operation.OPEN
              ? openConsumer(registry, existing)
              : advanceDrop(registry, existing);
      return refusal == null ? state.withConsumers(changed) : state;
    }

    private ConsumerRegistry openConsumer(
        ConsumerRegistry registry, @Nullable ConsumerRegistration existing) {
      String principal = Objects.requireNonNullElse(session.getPrincipal(), "");
      if (existing != null) {
        String owner = existing.principal().isEmpty() ? principal : existing.principal();
        ConsumerRegistration opened =
            owner.equals(existing.principal()) && !existing.isDropping()
                ? existing
                : existing.createRevision(owner, /* newIsDropping= */ false);
        refusal = ConsumerAccess.checkUse(session, opened);
        if (refusal == null && !owner.equals(existing.principal())) {
          refusal = ConsumerAccess.checkFirstOwner(accessPolicy.get(), owner, name);
        }
        if (refusal == null && request.isExemptFromCap() && !existing.flags().isExemptFromCap()) {
          refusal = ConsumerAccess.checkExemption(session, name);
        }
        opened = opened.addFlags(request.getFlags());
        return opened.equals(existing) ? registry : registry.putConsumer(opened);
      }
      if (request.consumerId() == 0
          || request.lastDroppedId() != registry.getLastDroppedId()
          || registry.droppedIds().contains(request.consumerId())
          || !registry.listByName(name.name()).isEmpty()) {
        return registry;
      }
      var created =
          new ConsumerRegistration(
              List.of(request.consumerId()),
              name,
              principal,
              0,
              false,
              false,
              0,
              request.getFlags());
      ConsumerRegistry changed = registry.putConsumer(created);
      refusal = ConsumerAccess.checkUse(session, created);
      if (refusal == null && request.isExemptFromCap()) {
        refusal = ConsumerAccess.checkExemption(session, name);
      }
      if (refusal == null && Wire.encode(changed::encode).length > MAX_REGISTRY_BYTES) {
        refusal =
            new Failure(
                Failure.Code.INVALID_REQUEST,
                "Too many consumers: consumerCount=%d limitBytes=%d. Drop the obsolete ones."
                    .formatted(registry.registrations().size(), MAX_REGISTRY_BYTES));
      }
      String limitRefusal = admission.findConsumerRefusal();
      if (refusal == null && limitRefusal != null) {
        refusal = new Failure(Failure.Code.INVALID_REQUEST, limitRefusal);
      }
      return changed;
    }

    private ConsumerRegistry advanceDrop(
        ConsumerRegistry registry, @Nullable ConsumerRegistration existing) {
      boolean isFinishing = request.operation() == ChangeConsumer.Operation.FINISH_DROP;
      if (existing == null
          || existing.revision() != request.revision()
          || existing.isDropping() != isFinishing) {
        return registry;
      }
      refusal = ConsumerAccess.checkDrop(session, existing);
      return isFinishing
          ? registry.dropConsumer(existing)
          : registry.putConsumer(
              existing.createRevision(existing.principal(), /* newIsDropping= */ true));
    }
  }
}
