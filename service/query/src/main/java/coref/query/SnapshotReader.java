package coref.query;

import static java.util.concurrent.CompletableFuture.completedFuture;

import coref.common.BadInputException;
import coref.inference.schema.EntityIds;
import coref.inference.schema.ResolutionState;
import coref.model.Model;
import coref.model.mentions.Mention;
import coref.query.index.EntityChange;
import coref.query.index.EntityPreview;
import coref.query.names.SearchName;
import coref.query.postings.Posting;
import coref.query.results.Conflict;
import coref.query.results.HandleRange;
import coref.query.results.LineChunk;
import coref.query.results.MentionErasedException;
import coref.query.results.PageCursor;
import coref.query.results.QuarantinedMention;
import coref.query.results.ResolvedMention;
import coref.query.results.ResultPage;
import coref.query.shard.ConflictsQuery;
import coref.query.shard.ExportLinesQuery;
import coref.query.shard.MentionByIdQuery;
import coref.query.shard.MentionByIdQuery.HighestRevision;
import coref.query.shard.QuarantineQuery;
import coref.query.shard.ShardClient;
import coref.query.transport.ShardTransport;
import coref.store.export.ExportFile;
import coref.store.snapshot.Manifest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Reads one snapshot across its shards. It never blocks and holds no state, so make one for each
 * request. Bad arguments are a {@link BadInputException}, thrown at once or, for the cursor of
 * another entity, in the future. Otherwise a future fails only if a shard could not be asked, or a
 * mention was erased.
 */
public final class SnapshotReader {
  /** The most items on a page. */
  public static final int MAX_LIMIT = 1000;

  /** A shard holds its reply before any budget knows of it, so a long page is read in parts. */
  private static final int CONFLICT_BYTES_PER_READ = 128 << 10;

  /** In a cursor. No entity has this id, nor have the conflicts. */
  private static final long QUARANTINE_LISTING = -2;

  /** An entity, under its present id, and a page of its mentions. */
  public record EntityListing(EntityPreview entity, ResultPage<Mention> mentions) {}

  /** An entity that a search found. {@code score} is 100 if it has the very name, else lower. */
  public record SearchHit(EntityPreview entity, int score) {
    static final Comparator<SearchHit> BEST_FIRST =
        Comparator.comparingInt((SearchHit hit) -> -hit.score)
            .thenComparing(
                hit -> new Posting(EntityIds.parse(hit.entity.id()), hit.entity.size()).place());
  }

  /** An entity, under its present id, and the handles of all or some of its mentions. */
  public record EntityHandles(EntityPreview entity, long[] handles) {}

  /** An entity, under its present id, and all or some of its mentions. */
  public record EntitySample(EntityPreview entity, List<Mention> mentions) {
    public boolean isPartial() {
      return mentions.size() < entity.size();
    }
  }

  private final ShardClient client;
  private final ResolutionState resolution;
  private final Manifest manifest;

  public SnapshotReader(Manifest manifest, ShardTransport shards) {
    this.client = new ShardClient(manifest.epoch(), manifest.sharding(), shards);
    this.resolution = manifest.resolution();
    this.manifest = manifest;
  }

  /** Loads the tables that a search in another script needs, so that the first does not wait. */
  public static void warmUp() {
    var unused = SearchName.of("Жуков 王伟", Mention.Type.COMPANY);
  }

  /** The future fails with {@link MentionErasedException} if the mention was erased. */
  public CompletableFuture<Optional<ResolvedMention>> mention(String id) {
    return client.query(new MentionByIdQuery(id));
  }

  /** The same without its context and its filing's text, for whoever reads many at once. */
  public CompletableFuture<Optional<ResolvedMention>> mentionWithoutTexts(String id) {
    return client.query(new MentionByIdQuery(id, /* whole= */ false));
  }

  /**
   * The entity, or the successor of a retired one.
   *
   * @param cursor null for the first page. Otherwise this has to be the reader of its epoch
   */
  public CompletableFuture<Optional<EntityListing>> entity(
      String id, int limit, PageCursor cursor) {
    checkLimit(limit, MAX_LIMIT);
    check(cursor, cursor == null || cursor.position() < resolution.mentions());
    return new EntityPageReader(client, limit, cursor).read(EntityIds.parse(id));
  }

  /** The best entities first. */
  public CompletableFuture<List<SearchHit>> search(SearchRequest query) {
    return EntitySearch.candidates(client, query);
  }

  /** The same with a total and with reasons. {@code cursor} is null for the first page. */
  public CompletableFuture<SearchPage> search(SearchRequest query, SearchCursor cursor) {
    if (cursor != null
        && (cursor.epoch() != client.epoch() || cursor.request() != query.fingerprint())) {
      throw PageCursor.refused();
    }
    return EntitySearch.results(client, query, cursor);
  }

  /** The entity, or the successor of a retired one, with at most so many of its mentions. */
  public CompletableFuture<Optional<EntitySample>> sample(String id, int most) {
    return new EntityPageReader(client, most, null).sample(EntityIds.parse(id));
  }

  /** The entity, or the successor of a retired one, without any of its mentions. */
  public CompletableFuture<Optional<EntityPreview>> preview(String id) {
    return new EntityPageReader(client, 1, null).preview(EntityIds.parse(id));
  }

  /** The entity, or the successor of a retired one, with a stretch of its handles. */
  public CompletableFuture<Optional<EntityHandles>> handles(String id, long from, int most) {
    long entity = EntityIds.parse(id);
    return new EntityPageReader(client, most, new PageCursor(client.epoch(), entity, from))
        .handles(entity, /* sampled= */ false);
  }

  /** The same with the handles of a {@link #sample}. */
  public CompletableFuture<Optional<EntityHandles>> sampledHandles(String id, int most) {
    return new EntityPageReader(client, most, null)
        .handles(EntityIds.parse(id), /* sampled= */ true);
  }

  /** The handles of the mentions that {@link #sample} would give if all were short. */
  public CompletableFuture<long[]> sampleHandles(EntityPreview entity, int most) {
    return new EntityPageReader(client, most, null).sampleHandles(entity);
  }

  /** The mentions with these handles, in their order; or only the first, if they are very long. */
  public CompletableFuture<List<Mention>> mentionsAt(long[] handles) {
    return new EntityPageReader(client, Math.max(1, handles.length), null).mentions(handles);
  }

  /** The preview with its name and attributes, which a profile lacks after a split. */
  public CompletableFuture<EntityPreview> completed(EntityPreview entity) {
    return EntityPageReader.completed(entity, client);
  }

  /** Its first few mentions, for their names and attributes: they lack their long texts. */
  public CompletableFuture<List<Mention>> firstMentions(EntityPreview entity) {
    return EntityPageReader.firstMentions(entity, client);
  }

  /** For the readers of other packages, which put questions of their own to the shards. */
  public ShardClient shards() {
    return client;
  }

  /** A page of the feed, whose epochs this snapshot has to include. It may be short, or empty. */
  public CompletableFuture<ResultPage<EntityChange>> changes(ChangeFeed feed, int limit) {
    checkLimit(limit, MAX_LIMIT);
    return feed.read(client, manifest, limit);
  }

  /** With this snapshot's model. */
  public MentionScorer scorer(Model model, EntitySummaryCache sums) {
    return new MentionScorer(client, model, sums);
  }

  public SourceReader sources() {
    return new SourceReader(client);
  }

  public DecisionReader decisions() {
    return new DecisionReader(client);
  }

  /** Fails as {@link #mention} does for an erased id. */
  public CompletableFuture<Boolean> isStoredOrWithdrawn(String id) {
    return mentionWithoutTexts(id)
        .thenCompose(
            found ->
                found.isPresent()
                    ? completedFuture(true)
                    : client
                        .query(new HighestRevision(id))
                        .thenApply(HighestRevision.Answer::isStoredOrWithdrawn));
  }

  /** A page of the conflicts. The last page may be empty. */
  public CompletableFuture<ResultPage<Conflict>> conflicts(int limit, PageCursor cursor) {
    checkLimit(limit, MAX_LIMIT);
    check(cursor, cursor == null || cursor.listing() == EntityIds.NONE);
    long from = cursor == null ? 0 : cursor.position();
    return conflicts(new ConflictsQuery(from, limit, ResultPage.BYTES), new ArrayList<>());
  }

  /** Goes from shard to shard until the page has no room left. */
  private CompletableFuture<ResultPage<Conflict>> conflicts(
      ConflictsQuery wanted, List<Conflict> found) {
    if (found.size() == resolution.conflicts()) {
      return completedFuture(new ResultPage<>(found, null));
    }
    if (wanted.limit() == 0 || wanted.bytes() <= 0) {
      return completedFuture(
          new ResultPage<>(found, new PageCursor(client.epoch(), EntityIds.NONE, wanted.key())));
    }
    long end = shardEnd(wanted.key());
    return client
        .query(
            new ConflictsQuery(
                wanted.key(), wanted.limit(), Math.min(wanted.bytes(), CONFLICT_BYTES_PER_READ)))
        .thenCompose(
            answer -> {
              found.addAll(answer.conflicts());
              if (answer.next() == EntityIds.NONE && end == Long.MAX_VALUE) {
                return completedFuture(new ResultPage<>(found, null));
              }
              long next = answer.next() == EntityIds.NONE ? end + 1 : answer.next();
              int room = wanted.limit() - answer.conflicts().size();
              return conflicts(
                  new ConflictsQuery(next, room, wanted.bytes() - answer.bytes()), found);
            });
  }

  /** A page of the quarantine. The last page may be empty. */
  public CompletableFuture<ResultPage<QuarantinedMention>> quarantine(
      int limit, PageCursor cursor) {
    checkLimit(limit, MAX_LIMIT);
    check(cursor, cursor == null || cursor.listing() == QUARANTINE_LISTING);
    return quarantine(cursor == null ? 0 : cursor.position(), limit, new ArrayList<>());
  }

  private CompletableFuture<ResultPage<QuarantinedMention>> quarantine(
      long from, int limit, List<QuarantinedMention> found) {
    if (found.size() == resolution.quarantine().mentions()) {
      return completedFuture(new ResultPage<>(found, null));
    }
    if (found.size() == limit) {
      return completedFuture(
          new ResultPage<>(found, new PageCursor(client.epoch(), QUARANTINE_LISTING, from)));
    }
    return client
        .query(new QuarantineQuery(from, limit - found.size()))
        .thenCompose(
            answer -> {
              found.addAll(answer.mentions());
              if (answer.next() != EntityIds.NONE) {
                return quarantine(answer.next(), limit, found);
              }
              return shardEnd(from) == Long.MAX_VALUE
                  ? completedFuture(new ResultPage<>(found, null))
                  : quarantine(shardEnd(from) + 1, limit, found);
            });
  }

  /** The start of the slice's assignment, as TSV. */
  public CompletableFuture<LineChunk> assignments(HandleRange slice) {
    return lines(ExportFile.ASSIGNMENTS, slice);
  }

  /** The start of the slice's mentions, as NDJSON, in the same order as its assignment. */
  public CompletableFuture<LineChunk> mentions(HandleRange slice) {
    return lines(ExportFile.MENTIONS, slice);
  }

  /** The start of the slice's lines of this kind. For decisions, see {@link #decisions}. */
  public CompletableFuture<LineChunk> lines(ExportFile kind, HandleRange slice) {
    return lines(kind, slice, /* withReplaced= */ true);
  }

  /** The same, with or without the conflicts of revisions that a higher one has replaced. */
  public CompletableFuture<LineChunk> lines(
      ExportFile kind, HandleRange slice, boolean withReplaced) {
    return client.query(new ExportLinesQuery(slice, shardEnd(slice.first()), kind, withReplaced));
  }

  private long shardEnd(long key) {
    return client.sharding().lastKey(client.sharding().shardOf(key));
  }

  private void check(PageCursor cursor, boolean fits) {
    if (!fits || (cursor != null && cursor.epoch() != client.epoch())) {
      throw PageCursor.refused();
    }
  }

  static void checkLimit(int limit, int most) {
    if (limit < 1 || limit > most) {
      throw new BadInputException("\"limit\" is " + limit + "; expected 1 to " + most);
    }
  }
}
