package coref.server.shards;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import coref.common.Periodic;
import coref.common.ThreadPools;
import coref.query.shard.ShardQueryHandler;
import coref.server.BoundedThreadPool;
import coref.store.lsm.SegmentCache;
import coref.store.lsm.ShardView;
import coref.store.snapshot.EpochPointer;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.Segment;
import coref.store.snapshot.SegmentStacks;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Answers from this node's copies of segments, and fetches first whatever it lacks. A view that
 * nobody has used for a while is closed, and the files that only it needed are deleted.
 */
public final class ShardServer implements AutoCloseable {
  private static final Duration IDLE_VIEW_TIMEOUT = Duration.ofSeconds(20);
  private static final long TIGHT_DISK_BYTES = 1L << 30;

  private static final int MAX_NAMES = 1 << 16;

  private final SegmentCache folder;
  private final EpochPointer pointer;
  private final Map<Key, OpenView> views = new HashMap<>();

  /** The hash of each stack by its names. One that an epoch has not changed keeps its view. */
  private final Cache<Long, Long> hashes = CacheBuilder.newBuilder().maximumSize(MAX_NAMES).build();

  private final Map<Long, CompletableFuture<List<Segment>>> lookUps = new ConcurrentHashMap<>();
  private final BoundedThreadPool loading = BoundedThreadPool.lowPriority("load", 8);
  private final BoundedThreadPool queries =
      new BoundedThreadPool("query", Math.max(BoundedThreadPool.CORES, 4));
  private final ReadDispatcher dispatcher = new ReadDispatcher(queries, System::nanoTime);
  private final BoundedThreadPool streams =
      BoundedThreadPool.lowPriority("stream", Math.max(BoundedThreadPool.CORES / 2, 1));
  private final ScheduledExecutorService sweeper =
      Executors.newSingleThreadScheduledExecutor(ThreadPools.background("views"));

  /** A stack by its hash: all of it, or only the record. */
  private record Key(long stack, boolean record) {}

  /** Guarded by the server's lock. */
  private static final class OpenView {
    final CompletableFuture<ShardView> view;
    final CompletableFuture<List<Segment>> stack;
    int users;
    long lastUsed;

    OpenView(CompletableFuture<List<Segment>> stack, CompletableFuture<ShardView> view) {
      this.stack = stack;
      this.view = view;
    }
  }

  public ShardServer(SegmentCache folder, EpochPointer pointer) {
    this.pointer = pointer;
    this.folder = folder;
    Duration pause = Duration.ofSeconds(5);
    var unused = Periodic.schedule(sweeper, pause, pause, this::sweep);
  }

  /** Never blocks. */
  public CompletableFuture<byte[]> answer(ShardReadRequest read) {
    return answer(read, queries::call);
  }

  /** The same for another node, which has asked the other copy once a read is very late. */
  public CompletableFuture<byte[]> answerPeer(ShardReadRequest read) {
    return answer(read, dispatcher::run);
  }

  private CompletableFuture<byte[]> answer(
      ShardReadRequest read, Function<Callable<byte[]>, CompletableFuture<byte[]>> pool) {
    return using(
        read.stack(),
        read.bulk(),
        () -> stackOf(read),
        view -> {
          Callable<byte[]> work =
              () -> ShardQueryHandler.answer(view, read.generation(), read.request());
          return read.bulk() ? streams.call(work) : pool.apply(work);
        });
  }

  private List<Segment> stackOf(ShardReadRequest read) throws IOException {
    if (read.stack() == SegmentStacks.EMPTY) {
      return List.of();
    }
    return pointer
        .at(read.epoch())
        .filter(snapshot -> snapshot.stacks().name(read.shard()) == read.stack())
        .orElseThrow(() -> new IOException("epoch " + read.epoch() + " is not retained"))
        .stacks()
        .stack(read.shard());
  }

  /** Loads each, and gives a byte for each: 1 if it was followed, and else 0. */
  public CompletableFuture<byte[]> loadAll(List<ShardLoadRequest> requests) {
    byte[] followed = new byte[requests.size()];
    return CompletableFuture.allOf(
            IntStream.range(0, followed.length)
                .mapToObj(
                    i -> load(requests.get(i)).thenAccept(it -> followed[i] = (byte) (it ? 1 : 0)))
                .toArray(CompletableFuture[]::new))
        .thenApply(loaded -> followed);
  }

  /**
   * Completes once the segments can be read, and keeps them for a while. It gives false at once if
   * the stack that the request builds on is not open here.
   */
  private CompletableFuture<Boolean> load(ShardLoadRequest request) {
    Optional<List<Segment>> stack =
        openStack(request.base())
            .map(request.changes()::applyTo)
            .filter(segments -> SegmentStacks.hashOf(segments) == request.hash());
    if (stack.isEmpty()) {
      return completedFuture(false);
    }
    hashes.put(request.name(), request.hash());
    return load(request.name(), stack::get).thenApply(loaded -> true);
  }

  private synchronized Optional<List<Segment>> openStack(long hash) {
    if (hash == SegmentStacks.EMPTY) {
      return Optional.of(List.of());
    }
    return Optional.ofNullable(views.get(new Key(hash, false)))
        .filter(opened -> !opened.stack.isCompletedExceptionally())
        .map(opened -> opened.stack.getNow(null));
  }

  /** Completes once these shards of a snapshot can be read, and keeps them for a while. */
  public CompletableFuture<Void> load(Manifest snapshot, Collection<Integer> shards) {
    return CompletableFuture.allOf(
        shards.stream()
            .map(shard -> load(snapshot.stacks().name(shard), () -> snapshot.stacks().stack(shard)))
            .toArray(CompletableFuture[]::new));
  }

  /** Those of these shards that have no file which is listed as lost. May block. */
  List<Integer> withoutLostFiles(Manifest snapshot, Collection<Integer> shards) throws IOException {
    Set<Long> lost = pointer.progress().dataLoss().blobs();
    List<Integer> whole = new ArrayList<>();
    for (int shard : shards) {
      if (snapshot.stacks().stack(shard).stream().map(Segment::blob).noneMatch(lost::contains)) {
        whole.add(shard);
      }
    }
    return whole;
  }

  private CompletableFuture<Void> load(long name, Callable<List<Segment>> stack) {
    return using(name, /* record= */ false, stack, view -> completedFuture(null));
  }

  private <T> CompletableFuture<T> using(
      long name,
      boolean record,
      Callable<List<Segment>> stack,
      Function<ShardView, CompletableFuture<T>> work) {
    Long hash = hashes.getIfPresent(name);
    if (hash != null) {
      return using(new Key(hash, record), stack, work);
    }
    return lookUp(name, stack)
        .thenCompose(
            segments ->
                using(new Key(SegmentStacks.hashOf(segments), record), () -> segments, work));
  }

  /** Learns which stack has this name. Those who ask meanwhile share the look-up. */
  private CompletableFuture<List<Segment>> lookUp(long name, Callable<List<Segment>> stack) {
    CompletableFuture<List<Segment>> found =
        lookUps.computeIfAbsent(
            name,
            absent ->
                loading.call(
                    () -> {
                      List<Segment> segments = stack.call();
                      hashes.put(name, SegmentStacks.hashOf(segments));
                      return segments;
                    }));
    return found.whenComplete((segments, failure) -> lookUps.remove(name, found));
  }

  private <T> CompletableFuture<T> using(
      Key key, Callable<List<Segment>> stack, Function<ShardView, CompletableFuture<T>> work) {
    OpenView opened = acquire(key, stack);
    // A copy, since a caller that times out must not complete the future that releases the view.
    return opened.view.thenCompose(work).whenComplete((result, e) -> release(opened)).copy();
  }

  private synchronized OpenView acquire(Key key, Callable<List<Segment>> lookUp) {
    OpenView opened = views.get(key);
    if (opened == null || opened.view.isCompletedExceptionally()) {
      OpenView whole = views.get(new Key(key.stack, false));
      CompletableFuture<List<Segment>> stack =
          whole == null || whole.stack.isCompletedExceptionally()
              ? loading.call(lookUp)
              : whole.stack;
      opened = new OpenView(stack, stack.thenCompose(segments -> open(key, segments)));
      views.put(key, opened);
    }
    opened.users++;
    return opened;
  }

  private CompletableFuture<ShardView> open(Key key, List<Segment> stack) {
    return loading.call(() -> folder.open(key.record ? Segment.recordOf(stack) : stack));
  }

  private synchronized void release(OpenView opened) {
    opened.users--;
    opened.lastUsed = System.nanoTime();
  }

  /**
   * For a service whose blobs are all on this disk, so that a view is cheap to open again. A
   * deleted file keeps its room while it is open, and a purge may be waiting for that.
   */
  public void closeViewsSoonOnATightDisk() {
    Runnable hurry =
        () -> {
          if (folder.freeBytes() < TIGHT_DISK_BYTES) {
            closeUnusedFor(Duration.ofSeconds(2));
            folder.deleteReleased();
          }
        };
    var unused = Periodic.schedule(sweeper, Duration.ofSeconds(1), Duration.ofSeconds(1), hurry);
  }

  private void sweep() {
    closeUnusedFor(IDLE_VIEW_TIMEOUT);
    folder.deleteReleased();
  }

  /**
   * Closes at once all but so many of the views that are not in use, and their files. Otherwise the
   * open files grow with the rate of epochs.
   */
  public void keepAtMost(int unusedViews) {
    closeAll(removeLeastRecentlyUsed(unusedViews));
    folder.deleteReleased();
  }

  private synchronized List<OpenView> removeLeastRecentlyUsed(int kept) {
    long now = System.nanoTime();
    List<OpenView> surplus =
        views.values().stream()
            .filter(opened -> opened.users == 0)
            .sorted(Comparator.comparingLong(opened -> now - opened.lastUsed))
            .skip(kept)
            .toList();
    views.values().removeAll(Set.copyOf(surplus));
    return surplus;
  }

  private void closeUnusedFor(Duration time) {
    closeAll(removeUnusedFor(time));
  }

  private static void closeAll(List<OpenView> removed) {
    for (OpenView opened : removed) {
      var unused = opened.view.thenAccept(ShardView::close);
    }
  }

  private synchronized List<OpenView> removeUnusedFor(Duration time) {
    long now = System.nanoTime();
    List<OpenView> unused =
        views.values().stream()
            .filter(opened -> opened.users == 0 && now - opened.lastUsed >= time.toNanos())
            .toList();
    views.values().removeAll(Set.copyOf(unused));
    return unused;
  }

  @Override
  public void close() {
    sweeper.shutdown();
    loading.close();
    queries.close();
    streams.close();
    closeUnusedFor(Duration.ZERO);
  }
}
