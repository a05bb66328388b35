package coref.coordination.zookeeper;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import coref.config.NodeAddress;
import coref.config.NodeConfig;
import coref.config.NodePort;
import coref.rpc.ProcessRole;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.apache.zookeeper.client.HostProvider;

/**
 * Tells a session which voter to connect to: one that has just said that it serves, and whose list
 * of voters is not older than this node's.
 *
 * <p>ZooKeeper's client would try them in turn, and lose up to three seconds on each that is silent
 * or still voting. This node's own voter is asked first: it is seldom lost while the node is not. A
 * voter that has not taken the session is asked last, since one whose disk hangs still says that it
 * serves.
 */
final class ServingVoterProvider implements HostProvider {
  /** How long to wait for an answer before the next voter is asked as well. */
  private static final long[] HEDGE_DELAY_MILLIS = {50, 100, 150, 200, 250, 300, 350, 400};

  /**
   * When the leader is lost, all sessions ask at once, and then connect at once. So those of a
   * large cluster pause this long between their questions, for each step of its timeout factor.
   */
  private static final long PAUSE_MILLIS = 500;

  private static final int MAX_DOUBLINGS = 4;

  private static final InetSocketAddress NOWHERE = new InetSocketAddress("localhost", 1);

  private final NodeConfig node;
  private final SharedVoterStatus statuses;
  private final IntPredicate places;
  private VoterEnsemble ensemble;
  private boolean connectedBefore;

  /** From the choice of a voter until that has taken the session. */
  private boolean awaitsSession;

  /** Those that were chosen since the last connection, the latest last. */
  private final List<NodeAddress> tried = new ArrayList<>();

  /** Uses only the voters at these places of their list. */
  ServingVoterProvider(NodeConfig node, IntPredicate places) throws IOException {
    this.node = node;
    this.statuses = SharedVoterStatus.of(node);
    this.places = places;
    this.ensemble = VoterEnsemble.known(node);
  }

  /**
   * If none serves, it returns after a while all the same, since the session notices nothing
   * meanwhile. It then names no voter, whom each attempt would cost a handshake.
   */
  @Override
  public InetSocketAddress next(long spinDelay) {
    return findServing().orElse(NOWHERE);
  }

  /** Asks for a few seconds at most. */
  Optional<InetSocketAddress> findServing() {
    List<NodeAddress> voters = candidates();
    BlockingQueue<NodeAddress> serving = new LinkedBlockingQueue<>();
    long version = ensemble.version();
    long pause = ProcessRole.VOTER.isOwn() ? 0 : PAUSE_MILLIS * (node.timeoutFactor() - 1);
    try {
      long most = maxDelay(pause, connectedBefore, awaitsSession ? tried.size() : 0);
      awaitsSession = false;
      MILLISECONDS.sleep(ThreadLocalRandom.current().nextLong(most + 1));
      for (int asked = 0;
          asked < (pause == 0 ? HEDGE_DELAY_MILLIS.length : voters.size());
          asked++) {
        NodeAddress voter = voters.get(asked % voters.size());
        var unused =
            statuses
                .ask(voter)
                .thenAccept(
                    status ->
                        status
                            .filter(it -> it.serving() && it.ensemble().version() >= version)
                            .ifPresent(it -> serving.add(voter)));
        NodeAddress found = serving.poll(Math.max(HEDGE_DELAY_MILLIS[asked], pause), MILLISECONDS);
        if (found != null) {
          tried.remove(found);
          tried.add(found);
          awaitsSession = true;
          return Optional.of(found.socket(NodePort.VOTER_CLIENT));
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    return Optional.empty();
  }

  /**
   * Voters that serve and take no session are busy with the logins of the whole cluster. Sessions
   * that gave up and came back at once would keep them so.
   */
  static long maxDelay(long pause, boolean connectedBefore, int refusals) {
    return refusals == 0 && !connectedBefore ? 0 : pause << Math.min(refusals, MAX_DOUBLINGS);
  }

  private List<NodeAddress> candidates() {
    try {
      ensemble = VoterEnsemble.known(node);
    } catch (IOException e) {
      // The voters seldom change, and never all at once.
    }
    List<NodeAddress> all = ensemble.voters();
    List<NodeAddress> voters =
        new ArrayList<>(IntStream.range(0, all.size()).filter(places).mapToObj(all::get).toList());
    Collections.shuffle(voters);
    voters.sort(
        Comparator.<NodeAddress>comparingInt(tried::indexOf)
            .thenComparing(voter -> !voter.equals(node.address())));
    return voters;
  }

  /** Its only use: an attempt to connect is given the session's timeout divided by this. */
  @Override
  public int size() {
    return 2;
  }

  @Override
  public void onConnected() {
    connectedBefore = true;
    awaitsSession = false;
    tried.clear();
  }

  @Override
  public boolean updateServerList(Collection<InetSocketAddress> all, InetSocketAddress current) {
    return false;
  }
}
