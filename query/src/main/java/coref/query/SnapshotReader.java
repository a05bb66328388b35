package coref.query;

import static java.util.concurrent.CompletableFuture.completedFuture;

import coref.inference.schema.Ids;
import coref.inference.schema.Resolution;
import coref.model.Model;
import coref.model.mentions.BadInputException;
import coref.model.mentions.Mention;
import coref.query.index.Entity;
import coref.query.index.EntityChange;
import coref.query.index.SearchWords;
import coref.query.results.Chunk;
import coref.query.results.Conflict;
import coref.query.results.Cursor;
import coref.query.results.HandleRange;
import coref.query.results.Page;
import coref.query.results.QuarantinedMention;
import coref.query.results.Resolved;
import coref.query.shard.Asker;
import coref.query.shard.ConflictsFrom;
import coref.query.shard.LinesOf;
import coref.query.shard.MentionById;
import coref.query.shard.QuarantinedFrom;
import coref.query.shard.Shards;
import coref.store.export.ExportFile;
import coref.store.snapshot.Manifest;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Reads one snapshot across its shards. It never blocks and holds no state, so make one for each
 * request. Bad arguments are a {@link BadInputException}, thrown at once or, for the cursor of
 * another entity, in the future. Otherwise a future fails only if a shard could not be asked.
 */
public final class SnapshotReader {
  /** The most items on a page. */
  public static final int MAX_LIMIT = 1000;

  /** In a cursor. No entity has this id, nor have the conflicts. */
  private static final long QUARANTINE_LISTING = -2;

  /** An entity, under its present id, and a page of its mentions. */
  public record Listing(Entity entity, Page<Mention> mentions) {}

  /** An entity that a search found. {@code score} is 100 if it has the very name, else lower. */
  public record Hit(Entity entity, int score) {}

  private final Asker asker;
  private final Resolution resolution;

  public SnapshotReader(Manifest manifest, Shards shards) {
    this.asker = new Asker(manifest.epoch(), manifest.sharding(), shards);
    this.resolution = manifest.resolution();
  }

  /** Loads the tables that a search in another script needs, so that the first does not wait. */
  public static void warmUp() {
    var unused = SearchWords.of("Жуков 王伟");
  }

  public CompletableFuture<Optional<Resolved>> mention(String id) {
    return asker.ask(new MentionById(id));
  }

  /**
   * The entity, or the successor of a retired one.
   *
   * @param cursor null for the first page. Otherwise this has to be the reader of its epoch
   */
  public CompletableFuture<Optional<Listing>> entity(String id, int limit, Cursor cursor) {
    checkLimit(limit, MAX_LIMIT);
    check(cursor, cursor == null || cursor.position() < resolution.mentions());
    return new EntityPage(asker, limit, cursor).read(Ids.parse(id));
  }

  /** The best entities first. */
  public CompletableFuture<List<Hit>> search(NameQuery query) {
    return new Search(asker, query).run();
  }

  /** A page of the feed, whose epochs this snapshot has to include. It may be short, or empty. */
  public CompletableFuture<Page<EntityChange>> changes(ChangeFeed feed, int limit) {
    checkLimit(limit, MAX_LIMIT);
    return feed.read(asker, limit);
  }

  /** With this snapshot's model. */
  public Scorer scorer(Model model, EntitySums sums) {
    return new Scorer(asker, model, sums);
  }

  public DecisionReader decisions() {
    return new DecisionReader(asker);
  }

  /** A page of the conflicts. The last page may be empty. */
  public CompletableFuture<Page<Conflict>> conflicts(int limit, Cursor cursor) {
    checkLimit(limit, MAX_LIMIT);
    check(cursor, cursor == null || cursor.listing() == Ids.NONE);
    long from = cursor == null ? 0 : cursor.position();
    return conflicts(new ConflictsFrom(from, limit, Page.BYTES), new ArrayList<>());
  }

  /** Goes from shard to shard until the page has no room left. */
  private CompletableFuture<Page<Conflict>> conflicts(ConflictsFrom wanted, List<Conflict> found) {
    if (found.size() == resolution.conflicts()) {
      return completedFuture(new Page<>(found, null));
    }
    if (wanted.limit() == 0 || wanted.bytes() <= 0) {
      return completedFuture(new Page<>(found, new Cursor(asker.epoch(), Ids.NONE, wanted.key())));
    }
    long end = shardEnd(wanted.key());
    return asker
        .ask(wanted)
        .thenCompose(
            answer -> {
              found.addAll(answer.conflicts());
              if (answer.next() == Ids.NONE && end == Long.MAX_VALUE) {
                return completedFuture(new Page<>(found, null));
              }
              long next = answer.next() == Ids.NONE ? end + 1 : answer.next();
              int room = wanted.limit() - answer.conflicts().size();
              return conflicts(
                  new ConflictsFrom(next, room, wanted.bytes() - answer.bytes()), found);
            });
  }

  /** A page of the quarantine. The last page may be empty. */
  public CompletableFuture<Page<QuarantinedMention>> quarantine(int limit, Cursor cursor) {
    checkLimit(limit, MAX_LIMIT);
    check(cursor, cursor == null || cursor.listing() == QUARANTINE_LISTING);
    return quarantine(cursor == null ? 0 : cursor.position(), limit, new ArrayList<>());
  }

  private CompletableFuture<Page<QuarantinedMention>> quarantine(
      long from, int limit, List<QuarantinedMention> found) {
    if (found.size() == resolution.quarantine().mentions()) {
      return completedFuture(new Page<>(found, null));
    }
    if (found.size() == limit) {
      return completedFuture(
          new Page<>(found, new Cursor(asker.epoch(), QUARANTINE_LISTING, from)));
    }
    return asker
        .ask(new QuarantinedFrom(from, limit - found.size()))
        .thenCompose(
            answer -> {
              found.addAll(answer.mentions());
              if (answer.next() != Ids.NONE) {
                return quarantine(answer.next(), limit, found);
              }
              return shardEnd(from) == Long.MAX_VALUE
                  ? completedFuture(new Page<>(found, null))
                  : quarantine(shardEnd(from) + 1, limit, found);
            });
  }

  /** The start of the slice's assignment, as TSV. */
  public CompletableFuture<Chunk> assignments(HandleRange slice) {
    return lines(ExportFile.ASSIGNMENTS, slice);
  }

  /** The start of the slice's mentions, as NDJSON, in the same order as its assignment. */
  public CompletableFuture<Chunk> mentions(HandleRange slice) {
    return lines(ExportFile.MENTIONS, slice);
  }

  /** The start of the slice's lines of this kind. For decisions, see {@link #decisions}. */
  public CompletableFuture<Chunk> lines(ExportFile kind, HandleRange slice) {
    return asker.ask(new LinesOf(slice, shardEnd(slice.first()), kind));
  }

  private long shardEnd(long key) {
    return asker.sharding().lastKey(asker.sharding().shardOf(key));
  }

  private void check(Cursor cursor, boolean fits) {
    if (!fits || (cursor != null && cursor.epoch() != asker.epoch())) {
      throw Cursor.refused();
    }
  }

  static void checkLimit(int limit, int most) {
    if (limit < 1 || limit > most) {
      throw new BadInputException("\"limit\" is " + limit + "; expected 1 to " + most);
    }
  }
}
