package coref.replication.storage;

import static coref.coordination.zookeeper.ZooKeeperClients.create;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import coref.config.NodeConfig;
import coref.coordination.register.RegisterValue;
import coref.coordination.zookeeper.HedgedSessions;
import coref.coordination.zookeeper.ThreeDisks;
import coref.coordination.zookeeper.VoterEnsemble;
import coref.store.snapshot.Manifest;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.KeeperException.Code;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.OpResult.GetDataResult;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.ZooKeeper;

/**
 * Reads a register's value: the epoch pointer, the newest outline and the table of users. It does
 * so by a <em>quorum round</em>: a transaction, which a quorum must log, followed by a read on the
 * same session. That sees all that was committed before it began, which a read after {@code sync}
 * need not. Not thread-safe.
 */
public final class RegisterLoader {
  private final NodeConfig node;
  private final ThreeDisks disks;
  private HedgedSessions sessions;

  public RegisterLoader(NodeConfig node) {
    this.node = node;
    this.disks = new ThreeDisks(node);
  }

  /** The last transaction that changed the pointer or the users, given that of each znode. */
  public static long lastChange(ToLongFunction<String> ofZnode) {
    return Math.max(
        ofZnode.applyAsLong(EpochPointerState.ZNODE),
        ofZnode.applyAsLong(ClusterAccessStore.USERS));
  }

  /** Of the table of users, only the chunks that the last value lacks are fetched. */
  public RegisterValue load(RegisterValue last) throws IOException {
    if (sessions == null) {
      sessions = new HedgedSessions(node);
    }
    Map<String, byte[]> chunks = new HashMap<>();
    while (true) {
      Map<String, GetDataResult> znodes = sessions.call(this::round);
      if (mayHaveMoved(pointerIn(znodes))) {
        StagedEpoch.complete(sessions.call(CompletableFuture::completedFuture), disks);
        continue;
      }
      GetDataResult users = znodes.get(ClusterAccessStore.USERS);
      List<String> wanted =
          users == null
              ? List.of()
              : ChunkedZnode.chunkZnodes(ClusterAccessStore.USERS, users.getData());
      wanted.forEach(chunk -> last.part(chunk).ifPresent(bytes -> chunks.put(chunk, bytes)));
      // A change may have deleted a chunk meanwhile.
      if (fetchInto(chunks, wanted)) {
        chunks.keySet().retainAll(Set.copyOf(wanted));
        return valueOf(znodes, chunks);
      }
    }
  }

  private boolean fetchInto(Map<String, byte[]> chunks, List<String> wanted) throws IOException {
    List<String> missing = wanted.stream().filter(it -> !chunks.containsKey(it)).toList();
    for (List<String> some : Lists.partition(missing, ChunkedZnode.CHUNKS_PER_REQUEST)) {
      sessions
          .call(session -> HedgedSessions.readAll(session, some))
          .forEach((chunk, znode) -> chunks.put(chunk, znode.getData()));
    }
    return chunks.keySet().containsAll(missing);
  }

  private static RegisterValue valueOf(
      Map<String, GetDataResult> znodes, Map<String, byte[]> chunks) {
    VoterEnsemble voters =
        VoterEnsemble.parse(new String(znodes.remove(ZooDefs.CONFIG_NODE).getData(), UTF_8));
    Map<String, byte[]> parts = new HashMap<>(chunks);
    long zxid = voters.version();
    for (var znode : znodes.entrySet()) {
      parts.put(znode.getKey(), znode.getValue().getData());
      zxid = Math.max(zxid, znode.getValue().getStat().getMzxid());
    }
    GetDataResult users = znodes.get(ClusterAccessStore.USERS);
    if (users != null) {
      parts.put(
          ChunkedZnode.versionPart(ClusterAccessStore.USERS),
          Ints.toByteArray(users.getStat().getVersion()));
    }
    return RegisterValue.of(zxid, voters, parts);
  }

  /** Whether the staged epoch may have been served, by a write that was lost with two disks. */
  private boolean mayHaveMoved(EpochPointerState pointer) throws IOException {
    return pointer.hasStaged()
        && !sessions.call(session -> disks.hasKeptAllSince(session, pointer.stagedAfter()));
  }

  private CompletableFuture<Map<String, GetDataResult>> round(ZooKeeper session) {
    return HedgedSessions.commit(session, Op.check(EpochPointerState.ZNODE, -1))
        .thenCompose(
            code ->
                switch (code) {
                  case OK -> readAtOnce(session, 0);
                  case NONODE -> initializeCluster(session).thenCompose(outcome -> round(session));
                  default -> failedFuture(KeeperException.create(code));
                });
  }

  /** One request sees one state of the tree, but it has to guess which outline is the newest. */
  private static CompletableFuture<Map<String, GetDataResult>> readAtOnce(
      ZooKeeper session, long epoch) {
    List<String> znodes =
        List.of(
            ZooDefs.CONFIG_NODE,
            EpochPointerState.ZNODE,
            EpochPointerState.outlineZnode(epoch),
            ClusterAccessStore.USERS);
    return HedgedSessions.readAll(session, znodes)
        .thenCompose(
            read ->
                pointerIn(read).epoch() == epoch
                    ? CompletableFuture.completedFuture(read)
                    : readAtOnce(session, pointerIn(read).epoch()));
  }

  private static EpochPointerState pointerIn(Map<String, GetDataResult> znodes) {
    return EpochPointerState.fromBytes(znodes.get(EpochPointerState.ZNODE).getData());
  }

  /** Publishes epoch 0 of a new cluster. Whoever is first decides the number of shards. */
  private CompletableFuture<Code> initializeCluster(ZooKeeper session) {
    Manifest empty = Manifest.empty(node.shards(), System.currentTimeMillis());
    var unusedParent = HedgedSessions.commit(session, create("/coref", new byte[0]));
    return HedgedSessions.commit(
        session,
        create(EpochPointerState.ZNODE, new EpochPointerState(0, 0, Set.of()).toBytes()),
        create(EpochPointerState.REFITS, new byte[0]),
        create(EpochPointerState.TICKETS, new byte[0]),
        create(EpochPointerState.MANIFESTS, new byte[0]),
        create(EpochPointerState.manifestZnode(0), empty.toBytes()),
        create(EpochPointerState.OUTLINES, new byte[0]),
        create(EpochPointerState.outlineZnode(0), empty.toOutline()));
  }
}
