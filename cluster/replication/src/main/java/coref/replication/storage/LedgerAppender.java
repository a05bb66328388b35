package coref.replication.storage;

import static java.util.concurrent.TimeUnit.SECONDS;

import coref.config.NodeConfig;
import coref.replication.bookkeeper.LedgerClient;
import coref.replication.bookkeeper.LedgerInventory;
import coref.replication.bookkeeper.StreamPositions.StreamState;
import coref.replication.bookkeeper.naming.LedgerIds;
import coref.replication.bookkeeper.naming.LedgerZnodes;
import coref.replication.log.EntryAddress;
import coref.replication.log.PositionUpdate;
import coref.replication.log.StreamAppender;
import coref.replication.log.UnpublishedAppends;
import coref.store.log.Cut;
import coref.store.log.Cut.StreamPosition;
import coref.store.log.LogEntry;
import coref.store.log.Precondition;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Function;
import org.apache.bookkeeper.client.api.WriteAdvHandle;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A gateway's end of the log. One thread commits waiting batches in groups: first to three bookies,
 * then their position to three of ZooKeeper's voters.
 *
 * <p>After any failure the stream is abandoned and a new one begun. Its last group may then be in
 * the log twice, which is harmless: admitting a mention again changes nothing.
 */
final class LedgerAppender implements StreamAppender {
  private static final Logger LOG = LoggerFactory.getLogger(LedgerAppender.class);

  /** The most bytes in flight. A failure may mean a slow disk, and halves it for a while. */
  private static final int MAX_GROUP_BYTES = 2 << 20;

  private static final int MAX_GROUPS_PER_POSITION = 4;

  /** After an election, the time of the last position says nothing of the next. */
  private static final Duration MAX_SHARING_TIME = Duration.ofMillis(500);

  /**
   * So many have five voters, whose every write is on three disks. And if each of their gateways
   * listed them all for a new stream, the voters' work would grow with the square of the cluster.
   */
  private static final int MANY_BOOKIES = 32;

  /** Only whole streams are trimmed, so they are kept short. */
  private static final long STREAM_BYTES = 32 << 20;

  /** Enough for an election, and to replace a silent bookie. A new stream might choose it again. */
  private static final Duration GROUP_DEADLINE = Duration.ofSeconds(9);

  private static final long IDLE_SECONDS = 10;
  private static final Duration TRIM_CHECK_INTERVAL = Duration.ofSeconds(2);

  private record PendingAppend(
      LogEntry batch, Precondition precondition, CompletableFuture<EntryAddress> done)
      implements Precondition.Pending {
    int bytes() {
      return batch.bytes().length;
    }
  }

  private final LazyLedgerClient ledgers;
  private final Function<PositionUpdate, CompletableFuture<Boolean>> positionWriter;
  private final boolean notesMark;
  private final BlockingQueue<PendingAppend> waiting = new LinkedBlockingQueue<>();

  private final UnpublishedAppends acknowledged = new UnpublishedAppends();
  private final Thread thread = new Thread(this::run, "appender");
  private volatile boolean closed;
  private int groupBytes = MAX_GROUP_BYTES;
  private long positionNanos;
  private long trimCheckedNanos = System.nanoTime();
  private WriteAdvHandle ledger;
  private StreamState stream;

  /** The log's mark when the stream was begun. */
  private long mark;

  /**
   * @param positionWriter is offered each position first, and says whether it has made it durable
   * @param notesMark whether bodies get the log's mark. Not so for those that are only copied
   */
  LedgerAppender(
      LazyLedgerClient ledgers,
      Function<PositionUpdate, CompletableFuture<Boolean>> positionWriter,
      boolean notesMark) {
    this.notesMark = notesMark;
    this.positionWriter = positionWriter;
    this.ledgers = ledgers;
    thread.setDaemon(true);
    thread.start();
  }

  @Override
  public CompletableFuture<EntryAddress> store(LogEntry batch, Precondition precondition) {
    PendingAppend append = new PendingAppend(batch, precondition, new CompletableFuture<>());
    waiting.add(append);
    if (closed) {
      failWaiting(new IOException("The gateway is stopping"));
    }
    return append.done();
  }

  @Override
  public void count(EntryAddress stored, int mentions) {
    acknowledged.add(stored, mentions);
  }

  @Override
  public long backlog(Cut published) {
    return acknowledged.mentionsBeyond(published);
  }

  private void run() {
    try {
      while (!closed) {
        PendingAppend first = waiting.poll(IDLE_SECONDS, SECONDS);
        if (first == null) {
          endStream();
        } else {
          commitOrFail(group(first));
        }
        forgetTrimmed();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      failWaiting(new IOException("The gateway is stopping"));
    }
  }

  private List<PendingAppend> group(PendingAppend first) {
    List<PendingAppend> group = new ArrayList<>(List.of(first));
    int bytes = first.bytes();
    for (PendingAppend next; bytes < groupBytes && (next = waiting.poll()) != null; ) {
      group.add(next);
      bytes += next.bytes();
    }
    return group;
  }

  private void commitOrFail(List<PendingAppend> group) {
    long deadline = System.nanoTime() + GROUP_DEADLINE.toNanos();
    try {

      if (!tryCommitToOpenStream(group, deadline)) {
        beginStream(deadline);
        commit(group, deadline);
      }
      groupBytes = Math.min(MAX_GROUP_BYTES, groupBytes + groupBytes / 8 + 1);
    } catch (IOException | RuntimeException e) {
      LOG.warn("Could not append to the log: {}", e.toString());
      endStream();
      IOException failure = new IOException("Could not write to three nodes: " + e.getMessage(), e);
      group.forEach(append -> append.done().completeExceptionally(failure));
      // The queued requests would each wait as long, and their clients do better to try another
      // gateway.
      failWaiting(failure);
    }
  }

  /** The open stream may have been sealed meanwhile, which is no reason to refuse the group. */
  private boolean tryCommitToOpenStream(List<PendingAppend> group, long deadline) {
    if (ledger != null && ledger.getLength() < STREAM_BYTES) {
      try {
        commit(group, deadline);
        return true;
      } catch (IOException e) {
        LOG.info("Abandoning stream {}: {}", stream.id(), e.toString());
        groupBytes = Math.max(groupBytes / 2, 64 << 10);
      }
    }
    endStream();
    return false;
  }

  /** Adds to {@code offered} the further appends that it takes. */
  private void commit(List<PendingAppend> offered, long deadline) throws IOException {
    long began = System.nanoTime();
    List<PendingAppend> group = new ArrayList<>();
    write(offered, group, deadline);
    // Where a position takes longer than the bookies do, what has come meanwhile shares this one.
    for (int i = 1; i < MAX_GROUPS_PER_POSITION && System.nanoTime() - began < positionNanos; i++) {
      PendingAppend next = waiting.poll();
      if (next == null) {
        break;
      }
      List<PendingAppend> further = group(next);
      offered.addAll(further);
      write(further, group, deadline);
    }
    if (!group.isEmpty()) {
      advance(group, deadline);
    }
  }

  /**
   * Puts those that are still to be stored on the bookies, after the written ones, and adds them.
   */
  private void write(List<PendingAppend> offered, List<PendingAppend> written, long deadline)
      throws IOException {
    List<CompletableFuture<Long>> writes = new ArrayList<>();
    long inFlight = 0;
    for (PendingAppend append :
        Precondition.admit(offered.stream().filter(it -> !it.done().isDone()).toList())) {
      // Several groups come at once if they are tried again.
      if (inFlight >= MAX_GROUP_BYTES) {
        awaitAll(writes, deadline);
        inFlight = 0;
      }
      inFlight += append.bytes();
      long entry = stream.position().entries() + written.size();
      writes.add(ledger.writeAsync(entry, LedgerIngestLog.encode(append.batch().after(mark))));
      written.add(append);
    }
    awaitAll(writes, deadline);
  }

  private static void awaitAll(List<CompletableFuture<Long>> writes, long deadline)
      throws IOException {
    for (CompletableFuture<Long> write : writes) {
      await(write, deadline);
    }
  }

  /** Records the position after the written group, and acknowledges that. */
  private void advance(List<PendingAppend> group, long deadline) throws IOException {
    long began = System.nanoTime();
    long entries = stream.position().entries() + group.size();
    long mentions =
        stream.position().mentions() + group.stream().mapToLong(it -> it.batch().mentions()).sum();
    PositionUpdate update =
        new PositionUpdate(stream.id(), stream.version(), new StreamPosition(entries, mentions));
    boolean onlyMentions = group.stream().allMatch(append -> append.batch().hasMentions());
    if (!onlyMentions || !await(positionWriter.apply(update), deadline)) {
      record(ledgers.get(), List.of(update), deadline);
    }
    stream = after(update);
    positionNanos = Math.min(System.nanoTime() - began, MAX_SHARING_TIME.toNanos());
    long entry = entries - group.size();
    for (PendingAppend append : group) {
      append.done().complete(new EntryAddress(stream.id(), entry++));
    }
  }

  /** Records the positions of any gateways' streams, and returns once they are on three disks. */
  static void record(LedgerClient client, List<PositionUpdate> updates) throws IOException {
    record(client, updates, System.nanoTime() + GROUP_DEADLINE.toNanos());
  }

  private static void record(LedgerClient client, List<PositionUpdate> updates, long deadline)
      throws IOException {
    List<StreamState> next = updates.stream().map(LedgerAppender::after).toList();
    client.confirmDurable(
        await(client.streams().advanceTo(next), deadline),
        () -> await(client.streams().areAt(next), deadline) && newLedgersExist(client, updates));
  }

  private static boolean newLedgersExist(LedgerClient client, List<PositionUpdate> updates)
      throws IOException {
    return LedgerZnodes.allExist(
        client.zooKeeper(),
        updates.stream().filter(it -> it.version() == 0).map(PositionUpdate::stream).toList());
  }

  private static StreamState after(PositionUpdate update) {
    return new StreamState(update.stream(), update.position(), false, update.version() + 1);
  }

  private void beginStream(long deadline) throws IOException {
    if (System.nanoTime() - deadline > 0) {
      throw new IOException("they did not answer in time");
    }
    if (ledgers.get().policy().writableCount() < MANY_BOOKIES) {
      requireThreeDisks(deadline);
    }
    // The znode comes first, so a ledger without one is garbage.
    stream = await(ledgers.get().streams().create(LedgerIds.newStream()), deadline);
    CompletableFuture<Long> marked = ledgers.get().streams().mark();
    ledger = await(ledgers.get().create(stream.id()), deadline);
    mark = notesMark ? await(marked, deadline) : 0;
  }

  private void requireThreeDisks(long deadline) throws IOException {
    int bookies = await(new LedgerInventory(ledgers.get()).writable(), deadline).size();
    if (bookies < NodeConfig.REPLICATION_FACTOR) {
      throw new IOException("only %d take writes".formatted(bookies));
    }
    // Or else each retry of a request that cannot be acknowledged would add to the log.
    ledgers.get().awaitThreeDisks();
  }

  /** Lets the stream be trimmed without delay. Nothing depends on that, so nothing is awaited. */
  private void endStream() {
    if (ledger == null) {
      return;
    }
    try {
      var unusedClose = ledger.closeAsync();
      ledger = null;
      ledgers.get().streams().trySeal(stream);
    } catch (IOException e) {
      LOG.debug("Could not seal a stream", e);
    }
  }

  /** The gateway may have missed every epoch whose cut had all of such a stream. */
  private void forgetTrimmed() {
    if (System.nanoTime() - trimCheckedNanos < TRIM_CHECK_INTERVAL.toNanos()) {
      return;
    }
    trimCheckedNanos = System.nanoTime();
    try {
      for (long id : acknowledged.streams()) {
        ledgers.get().streams().ifTrimmed(id, () -> acknowledged.forget(id));
      }
    } catch (IOException e) {
      LOG.debug("Could not look for trimmed streams", e);
    }
  }

  private static <T> T await(CompletableFuture<T> future, long deadline) throws IOException {
    return LedgerClient.await(future, Duration.ofNanos(deadline - System.nanoTime()));
  }

  private void failWaiting(IOException failure) {
    for (PendingAppend append; (append = waiting.poll()) != null; ) {
      append.done().completeExceptionally(failure);
    }
  }

  @Override
  public void close() {
    closed = true;
    thread.interrupt();
  }
}
