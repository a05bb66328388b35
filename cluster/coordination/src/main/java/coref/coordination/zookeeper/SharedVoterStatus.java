package coref.coordination.zookeeper;

import static java.nio.charset.StandardCharsets.UTF_8;

import coref.config.NodeAddress;
import coref.config.NodeConfig;
import coref.config.NodePort;
import coref.rpc.ProcessRole;
import coref.rpc.RpcMethod;
import coref.rpc.RpcServer.RpcHandler;
import coref.rpc.StatusClient;
import coref.rpc.StatusServer;
import coref.rpc.VoterBackOff;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Asks the voters on behalf of all that waits for them on one node. The children ask their
 * supervisor, so a voter has one connection and at most one question from each node.
 *
 * <p>That a voter does not serve may be seconds old: see {@link VoterBackOff}. So nothing's safety
 * may rest on these answers. Thread-safe.
 */
public final class SharedVoterStatus {
  private static final Map<NodeConfig, SharedVoterStatus> BY_NODE = new HashMap<>();

  private final StatusClient statuses;
  private final VoterBackOff backOff;
  private final Map<NodeAddress, CompletableFuture<Optional<VoterStatus>>> lastQuestions =
      new HashMap<>();
  private volatile boolean supervisorIsSilent;

  SharedVoterStatus(StatusClient statuses, VoterBackOff backOff) {
    this.statuses = statuses;
    this.backOff = backOff;
  }

  /** The one that all parts of this process share. */
  public static synchronized SharedVoterStatus of(NodeConfig node) throws IOException {
    if (!BY_NODE.containsKey(node)) {
      BY_NODE.put(node, new SharedVoterStatus(StatusClient.of(node), new VoterBackOff(node)));
    }
    return BY_NODE.get(node);
  }

  /** Never fails. Completes on an event loop, so what depends on it must not block. */
  public CompletableFuture<Optional<VoterStatus>> ask(NodeAddress voter) {
    if (!ProcessRole.CHILD.isOwn()) {
      return askVoter(voter);
    }
    CompletableFuture<Optional<VoterStatus>> relayed =
        statuses
            .askThroughSupervisor(voter, VoterStatus.class)
            .whenComplete((status, failure) -> supervisorIsSilent = failure != null);
    return supervisorIsSilent
        ? askVoter(voter)
        : relayed.exceptionallyCompose(failure -> askVoter(voter));
  }

  private synchronized CompletableFuture<Optional<VoterStatus>> askVoter(NodeAddress voter) {
    CompletableFuture<Optional<VoterStatus>> last = lastQuestions.get(voter);
    if (last == null || (last.isDone() && backOff.mayAsk(voter))) {
      last =
          statuses
              .askAsync(voter, NodePort.VOTER_STATUS, VoterStatus.class)
              .whenComplete(
                  (status, never) ->
                      backOff.note(voter, status.filter(VoterStatus::serving).isPresent()));
      lastQuestions.put(voter, last);
    }
    return last;
  }

  /** Whether this process has had an answer to its last question to that voter. */
  synchronized boolean hasHeard(NodeAddress voter) {
    return lastQuestions.containsKey(voter)
        && lastQuestions.get(voter).getNow(Optional.empty()).isPresent();
  }

  /** Answers the supervisor's children, and leaves the other calls to a handler. */
  public RpcHandler before(RpcHandler others) {
    return (call, payload) ->
        call == RpcMethod.STATUS_OF_VOTER
            ? askVoter(NodeAddress.parse(new String(payload, UTF_8)))
                .thenCompose(status -> StatusServer.toJson(status.orElse(null)))
            : others.answer(call, payload);
  }
}
