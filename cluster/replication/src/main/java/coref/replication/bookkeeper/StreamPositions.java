package coref.replication.bookkeeper;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.apache.zookeeper.CreateMode.PERSISTENT;
import static org.apache.zookeeper.ZooDefs.Ids.OPEN_ACL_UNSAFE;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import coref.coordination.zookeeper.ThreeDisks;
import coref.coordination.zookeeper.ZooKeeperClients;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.store.log.Cut.StreamPosition;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.KeeperException.Code;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.OpResult;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.Stat;

/**
 * How far each stream of the ingest log reaches: a znode for each, beside its ledger.
 *
 * <p>A gateway acknowledges only what it has recorded here. So a cut is a read of these znodes: it
 * asks no gateway and no bookie, and no failure of theirs can delay or shorten it. Every write
 * names the version that it replaces, so sealing a stream stops its gateway for good.
 */
public final class StreamPositions {
  /** A stream as one version of its znode has it. */
  public record StreamState(long id, StreamPosition position, boolean sealed, int version) {
    private StreamState asSealed() {
      return new StreamState(id, position, true, version + 1);
    }

    private byte[] toBytes() {
      return new ByteWriter()
          .varint(position.entries())
          .varint(position.mentions())
          .varint(sealed ? 1 : 0)
          .toBytes();
    }

    private static StreamState fromBytes(long id, byte[] bytes, int version) {
      ByteReader in = new ByteReader(bytes);
      return new StreamState(
          id, new StreamPosition(in.varint(), in.varint()), in.varint() == 1, version);
    }
  }

  static final String ROOT = "/coref/log";

  /** Holds the ticket that has last marked the log. It is absent until one has. */
  private static final String MARK = "/coref/log-mark";

  private static final int BATCH_SIZE = 256;
  private static final byte[] EMPTY = new byte[0];

  private final ZooKeeper zooKeeper;

  StreamPositions(ZooKeeper zooKeeper) {
    this.zooKeeper = zooKeeper;
  }

  public CompletableFuture<StreamState> create(long id) {
    StreamState stream = new StreamState(id, StreamPosition.START, false, 0);
    return compareAndSet(
            List.of(stream), Op.create(path(id), stream.toBytes(), OPEN_ACL_UNSAFE, PERSISTENT))
        .thenApply(results -> stream);
  }

  /**
   * Takes streams to their next versions, all or none. Fails if any has changed, as by being
   * sealed. Completes with the {@linkplain ThreeDisks#barrierIn barrier} that went along.
   */
  public CompletableFuture<OptionalLong> advanceTo(List<StreamState> next) {
    List<Op> ops = new ArrayList<>();
    next.forEach(it -> ops.add(Op.setData(path(it.id()), it.toBytes(), it.version() - 1)));
    ops.add(Op.setData(ROOT, EMPTY, -1));
    ops.add(ThreeDisks.barrier());
    return compareAndSet(next, ops.toArray(Op[]::new)).thenApply(ThreeDisks::barrierIn);
  }

  /**
   * A request may be refused because an earlier attempt at it has succeeded, before a lost
   * connection or in another session. It has no results then.
   */
  private CompletableFuture<List<OpResult>> compareAndSet(List<StreamState> next, Op... ops) {
    return ZooKeeperClients.send(zooKeeper, ops)
        .exceptionallyCompose(
            refusal ->
                allMatch(next, StreamState::equals)
                    .thenCompose(
                        done -> done ? completedFuture(List.of()) : failedFuture(refusal)));
  }

  /** Whether each of these streams is at that position, sealed or not. */
  public CompletableFuture<Boolean> areAt(List<StreamState> expected) {
    return allMatch(expected, (one, other) -> one.position().equals(other.position()));
  }

  private CompletableFuture<Boolean> allMatch(
      List<StreamState> expected, BiPredicate<StreamState, StreamState> matches) {
    CompletableFuture<Boolean> all = completedFuture(true);
    for (List<StreamState> some : Lists.partition(expected, BATCH_SIZE)) {
      Op[] reads = some.stream().map(it -> Op.getData(path(it.id()))).toArray(Op[]::new);
      CompletableFuture<Boolean> these =
          ZooKeeperClients.send(zooKeeper, reads)
              .thenApply(
                  found ->
                      Streams.zip(
                              some.stream(),
                              found.stream(),
                              (stream, result) ->
                                  parse(stream.id(), result)
                                      .filter(it -> matches.test(it, stream))
                                      .isPresent())
                          .allMatch(it -> it))
              .exceptionallyCompose(
                  failure ->
                      failure.getCause() instanceof KeeperException.NoNodeException
                          ? completedFuture(false)
                          : failedFuture(failure));
      all = all.thenCombine(these, Boolean::logicalAnd);
    }
    return all;
  }

  private static Optional<StreamState> parse(long id, OpResult read) {
    return read instanceof OpResult.GetDataResult znode
        ? Optional.of(StreamState.fromBytes(id, znode.getData(), znode.getStat().getVersion()))
        : Optional.empty();
  }

  /**
   * Runs the action, later, if a stream that has existed is gone. Another session may have begun
   * it, so its absence is believed only after a round of the quorum.
   */
  public void ifTrimmed(long id, Runnable action) {
    var unused =
        read(id)
            .thenCompose(
                found ->
                    found.isPresent()
                        ? completedFuture(found)
                        : ZooKeeperClients.send(zooKeeper, Op.check(ROOT, -1))
                            .thenCompose(confirmed -> read(id)))
            .thenAccept(found -> found.ifPresentOrElse(stream -> {}, action));
  }

  /** Raises the log's mark. A stream that is created from now on reads at least this ticket. */
  public void raiseMark(long ticket) throws IOException {
    byte[] bytes = new ByteWriter().varint(ticket).toBytes();
    ZooKeeperClients.callRepeatable(
        () -> {
          while (true) {
            try {
              if (zooKeeper.exists(MARK, false) == null) {
                zooKeeper.create(MARK, bytes, OPEN_ACL_UNSAFE, PERSISTENT);
              }
              Stat stat = new Stat();
              if (new ByteReader(zooKeeper.getData(MARK, false, stat)).varint() < ticket) {
                zooKeeper.setData(MARK, bytes, stat.getVersion());
              }
              return null;
            } catch (KeeperException.NodeExistsException | KeeperException.BadVersionException e) {
              // Another was quicker.
            }
          }
        });
  }

  /** The log's mark, or 0. After {@link #create} it is at least as new as that stream. */
  public CompletableFuture<Long> mark() {
    return read(MARK, (bytes, stat) -> new ByteReader(bytes).varint())
        .thenApply(found -> found.orElse(0L));
  }

  /** The stream as it will stay, unless it is gone. */
  public Optional<StreamState> seal(long id) throws IOException {
    while (true) {
      Optional<StreamState> found = LedgerClient.await(read(id));
      if (found.isEmpty() || found.get().sealed()) {
        return found;
      }
      if (tryCommit(sealing(found.get()))) {
        return found.map(StreamState::asSealed);
      }
    }
  }

  /** Seals the stream if it has not changed, without waiting to hear. */
  public void trySeal(StreamState stream) {
    var unused = ZooKeeperClients.send(zooKeeper, sealing(stream));
  }

  private static Op sealing(StreamState stream) {
    return Op.setData(path(stream.id()), stream.asSealed().toBytes(), stream.version());
  }

  /** If one is gone already, some others may stay. */
  public void delete(List<StreamState> sealed) throws IOException {
    for (List<StreamState> some : Lists.partition(sealed, BATCH_SIZE)) {
      tryCommit(some.stream().map(it -> Op.delete(path(it.id()), it.version())).toArray(Op[]::new));
    }
  }

  /**
   * A number that changes whenever a stream advances. It is read after a round of ZooKeeper's
   * quorum, so it and all later reads see every advance that completed before this call.
   */
  public int changeCount() throws IOException {
    LedgerClient.await(ZooKeeperClients.send(zooKeeper, Op.check(ROOT, -1)));
    return ZooKeeperClients.call(() -> zooKeeper.exists(ROOT, false)).getVersion();
  }

  public List<StreamState> all() throws IOException {
    List<Long> ids =
        ZooKeeperClients.call(() -> zooKeeper.getChildren(ROOT, false)).stream()
            .map(Long::valueOf)
            .toList();
    List<OpResult> results =
        ZooKeeperClients.readAll(
            zooKeeper, ids.stream().map(id -> Op.getData(path(id))).toList(), BATCH_SIZE);
    List<StreamState> streams = new ArrayList<>();
    for (int i = 0; i < ids.size(); i++) {
      parse(ids.get(i), results.get(i)).ifPresent(streams::add);
    }
    return streams;
  }

  public CompletableFuture<Optional<StreamState>> read(long id) {
    return read(path(id), (bytes, stat) -> StreamState.fromBytes(id, bytes, stat.getVersion()));
  }

  private <T> CompletableFuture<Optional<T>> read(
      String znode, BiFunction<byte[], Stat, T> parser) {
    CompletableFuture<Optional<T>> result = new CompletableFuture<>();
    zooKeeper.getData(
        znode,
        false,
        (code, path, context, bytes, stat) -> {
          switch (Code.get(code)) {
            case OK -> result.complete(Optional.of(parser.apply(bytes, stat)));
            case NONODE -> result.complete(Optional.empty());
            default -> result.completeExceptionally(KeeperException.create(Code.get(code), path));
          }
        },
        null);
    return result;
  }

  /** False if the stream has changed or is gone. */
  private boolean tryCommit(Op... ops) throws IOException {
    try {
      LedgerClient.await(ZooKeeperClients.send(zooKeeper, ops));
      return true;
    } catch (IOException e) {
      if (e.getCause() instanceof KeeperException.BadVersionException
          || e.getCause() instanceof KeeperException.NoNodeException) {
        return false;
      }
      throw e;
    }
  }

  private static String path(long id) {
    return ROOT + "/" + id;
  }
}
