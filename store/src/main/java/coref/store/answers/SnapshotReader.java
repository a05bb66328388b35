package coref.store.answers;

import coref.model.BadInputException;
import coref.model.Mention;
import coref.store.Manifest;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Reads one snapshot across its shards. It never blocks and holds no state, so make one for each
 * request. Bad arguments are thrown at once, as {@link BadInputException}; a future fails only if a
 * shard could not be asked.
 */
public final class SnapshotReader {
  /** The most items on a page. */
  public static final int MAX_LIMIT = 1000;

  /** A mention and the id of its entity. */
  public record Resolved(Mention mention, String entity) {}

  /** An entity, under its present id, and a page of its mentions. */
  public record Listing(Entity entity, Page<Mention> mentions) {}

  /** An entity that a search found. {@code score} is 100 if it has the very name, else lower. */
  public record Hit(Entity entity, int score) {}

  /** A body that lost to another with the same id and revision, and the one now resolved. */
  public record Conflict(Mention kept, Mention rejected) {}

  /** Whole lines of UTF-8, perhaps none, and what remains of the slice, or null. */
  @SuppressWarnings("ArrayRecordComponent")
  public record Chunk(byte[] lines, Slice rest) {}

  public SnapshotReader(Manifest manifest, Shards shards) {}

  public CompletableFuture<Optional<Resolved>> mention(String id) {
    throw new UnsupportedOperationException();
  }

  /**
   * The entity, or the successor of a retired one.
   *
   * @param cursor null for the first page. Otherwise this has to be the reader of its epoch
   */
  public CompletableFuture<Optional<Listing>> entity(String id, int limit, Cursor cursor) {
    throw new UnsupportedOperationException();
  }

  /** The best entities first. */
  public CompletableFuture<List<Hit>> search(Query query) {
    throw new UnsupportedOperationException();
  }

  public CompletableFuture<Page<Conflict>> conflicts(int limit, Cursor cursor) {
    throw new UnsupportedOperationException();
  }

  /** The start of the slice's assignment, as TSV. */
  public CompletableFuture<Chunk> assignments(Slice slice) {
    throw new UnsupportedOperationException();
  }

  /** The start of the slice's mentions, as NDJSON, in the same order as its assignment. */
  public CompletableFuture<Chunk> mentions(Slice slice) {
    throw new UnsupportedOperationException();
  }
}
