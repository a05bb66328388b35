package coref.server.gateway.endpoints;

import coref.query.EntitySummaryCache;
import coref.query.MentionScorer;
import coref.query.SnapshotReader;
import coref.server.BoundedThreadPool;
import coref.server.gateway.backend.AdmissionQueue;
import coref.store.BlobStore;
import coref.store.snapshot.Manifest;
import coref.store.worker.BlobModelStore;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Runs the queries that need the model. A very large entity's summary takes time and memory to
 * unpack, so they have a queue of their own, and a lower priority than the other queries.
 */
public final class ScoringExecutor implements AutoCloseable {
  private static final int MAX_CONCURRENT = 4;

  private static final int MAX_LISTS = 8;
  private static final int SHORT_LIST_ROWS = 20;
  private static final Duration MAX_WAIT = Duration.ofSeconds(4);
  private static final Duration MAX_WAIT_OF_A_ROW = Duration.ofMinutes(1);

  private static final Duration MAX_WAIT_FOR_EARLIER_LISTS = Duration.ofSeconds(90);

  private final BlobStore blobs;
  private final QueryEndpoints queries;
  private final AdmissionQueue admissionQueue = new AdmissionQueue(MAX_CONCURRENT, MAX_WAIT);
  private final AdmissionQueue shortLists = new AdmissionQueue(MAX_LISTS, MAX_WAIT);
  private final AdmissionQueue longLists = new AdmissionQueue(MAX_LISTS, MAX_WAIT);
  private final AdmissionQueue runningList = new AdmissionQueue(1, MAX_WAIT);
  private final BoundedThreadPool pool =
      BoundedThreadPool.lowPriority("scorer", Math.min(BoundedThreadPool.CORES, MAX_CONCURRENT));
  private final EntitySummaryCache summaryCache = new EntitySummaryCache(pool::execute);

  public ScoringExecutor(BlobStore blobs, QueryEndpoints queries) {
    this.blobs = blobs;
    this.queries = queries;
  }

  /** The snapshot has to have a model, which it does once it has a mention. */
  public <T> CompletableFuture<T> with(
      Manifest snapshot, Function<MentionScorer, CompletableFuture<T>> work) {
    return admissionQueue.submit(scoring(snapshot, queries.reader(snapshot), work));
  }

  /**
   * Admits a list as a whole, or refuses it before any work: a row that was refused later would
   * waste all those before it. The work scores each row by {@link #withRow}.
   *
   * <p>Very long lists run one at a time, in their order. One is enough to keep the scorers busy,
   * and lists that took turns would all end as late as the last.
   */
  public <T> CompletableFuture<T> admitList(int rows, Supplier<CompletableFuture<T>> work) {
    if (runsAlone(rows)) {
      return longLists.submit(() -> runningList.submitAdmitted(MAX_WAIT_FOR_EARLIER_LISTS, work));
    }
    return (rows > SHORT_LIST_ROWS ? longLists : shortLists).submit(work);
  }

  public static boolean runsAlone(int rows) {
    return rows > ReconciliationQueryParser.MAX_QUERIES;
  }

  /** As {@link #with}, for a row of a list that was admitted. */
  public <T> CompletableFuture<T> withRow(
      Manifest snapshot, Function<MentionScorer, CompletableFuture<T>> work) {
    return withRows(snapshot, queries.reader(snapshot), work);
  }

  /** The same for a few rows at once, which read the snapshot through this reader. */
  public <T> CompletableFuture<T> withRows(
      Manifest snapshot,
      SnapshotReader reader,
      Function<MentionScorer, CompletableFuture<T>> work) {
    return admissionQueue.submitAdmitted(MAX_WAIT_OF_A_ROW, scoring(snapshot, reader, work));
  }

  private <T> Supplier<CompletableFuture<T>> scoring(
      Manifest snapshot,
      SnapshotReader reader,
      Function<MentionScorer, CompletableFuture<T>> work) {
    queries.requireCurrentModel(snapshot);
    String address = snapshot.resolution().model().address();
    return () ->
        pool.call(() -> BlobModelStore.load(blobs, address))
            .thenApply(model -> reader.scorer(model, summaryCache))
            .thenCompose(work);
  }

  /** For other work that is too long for an event loop. */
  public Executor executor() {
    return pool::execute;
  }

  @Override
  public void close() {
    pool.close();
  }
}
