package coref.query.changes;

import static java.util.concurrent.CompletableFuture.completedFuture;

import coref.inference.schema.EntityIds;
import coref.query.CompletableFutures;
import coref.query.SnapshotReader;
import coref.query.changelog.EntityLog;
import coref.query.changelog.NetChanges;
import coref.query.index.EntityPreview;
import coref.query.results.AmbiguousIdException;
import coref.query.shard.ChangeLogQueries.Activity;
import coref.query.shard.ChangeLogQueries.Move;
import coref.query.shard.ChangeLogQueries.Moves;
import coref.query.shard.ConfidenceQueries.MentionIdQuery;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Finds what given entities have gained, lost and had revised since an epoch. An entity that
 * nothing happened to costs one read, at its home. For the others, the mentions' own shards say
 * what came of it.
 */
public record Watchlist(SnapshotReader reader, long from) {
  public static final int MAX_ENTITIES = 1000;

  /** The entities of one request share this. One that needs less leaves the rest to the others. */
  private static final int MAX_MENTIONS = 20_000;

  /** Of so many entities, each gets as much as it would alone. */
  static final int MAX_ENTITIES_WITH_FULL_SHARES = MAX_MENTIONS / EntityLog.MAX_MENTIONS;

  /** So many entities are read at once, so that one request cannot fill the shards' queues. */
  private static final int BATCH = 50;

  /**
   * An entity whose mentions differ.
   *
   * @param id as it was asked for
   * @param now what the id leads to now, or null if it leads nowhere or is ambiguous
   * @param revised the mentions that it had then and has now, with another body
   * @param truncated whether more mentions changed than were looked at
   * @param successor null unless its entity was merged, and so has lost all its mentions. It then
   *     compares those with what the successor has
   */
  public record Change(
      long id,
      EntityPreview now,
      List<Move> gained,
      List<Move> lost,
      List<Move> revised,
      boolean truncated,
      Change successor) {
    Change(
        long id,
        EntityPreview now,
        List<Move> gained,
        List<Move> lost,
        List<Move> revised,
        boolean truncated) {
      this(id, now, gained, lost, revised, truncated, null);
    }

    Change withSuccessor(Optional<Change> compared) {
      return new Change(
          id, now, gained, lost, revised, truncated, compared.orElse(withoutEntity(id)));
    }

    public int mentions() {
      return gained.size()
          + lost.size()
          + revised.size()
          + (successor == null ? 0 : successor.mentions());
    }

    boolean lacksMentions() {
      return truncated || (successor != null && successor.truncated);
    }

    static Change withoutEntity(long id) {
      return new Change(id, null, List.of(), List.of(), List.of(), false);
    }

    /**
     * Empty if nothing differs.
     *
     * @param had whether a mention was in the entity at the first epoch
     * @param has whether it is now
     */
    static Optional<Change> of(
        long id,
        Optional<EntityPreview> now,
        List<Move> moves,
        Predicate<Move> had,
        Predicate<Move> has,
        boolean truncated) {
      List<Move> gained = moves.stream().filter(has.and(had.negate())).toList();
      List<Move> lost = moves.stream().filter(had.and(has.negate())).toList();
      List<Move> revised = moves.stream().filter(had.and(has).and(Move::revised)).toList();
      return gained.isEmpty() && lost.isEmpty() && revised.isEmpty() && !truncated
          ? Optional.empty()
          : Optional.of(new Change(id, now.orElse(null), gained, lost, revised, truncated));
    }
  }

  /**
   * What a watchlist came to, in its order.
   *
   * @param unknown the ids that have led to no entity since that epoch
   * @param candidates of the ids that are ambiguous now, which are always among the changed
   */
  public record Result(
      List<Change> changed, List<Long> unknown, Map<Long, List<String>> candidates) {}

  /**
   * The entity that an id stood for at the first epoch.
   *
   * @param redirected whether an id on the way there has been redirected since
   * @param ambiguous whether an id on the way there is ambiguous now
   */
  private record Origin(long id, Activity.Answer activity, boolean redirected, boolean ambiguous) {
    Origin then(Activity.Answer next) {
      return new Origin(id, next, redirected || next.redirected(), ambiguous || next.ambiguous());
    }

    boolean ledNowhere() {
      return isQuiet(activity) && activity.successor() == EntityIds.NONE;
    }

    /** Whether its entity has ended since the first epoch. It may also have begun since. */
    boolean hasEnded() {
      return !isQuiet(activity) && activity.successor() != activity.entity();
    }

    /** An entity that has ended without a change began later too, and its id opens nothing. */
    boolean isUnknown(boolean changed) {
      return !ambiguous && ((ledNowhere() && !redirected) || (hasEnded() && !changed));
    }
  }

  /** The mentions that joined or left an entity, or were revised in it. */
  record Logged(long entity, List<Move> moves, boolean truncated) {
    boolean isEmpty() {
      return moves.isEmpty() && !truncated;
    }

    Optional<Change> asChange(long id, Optional<EntityPreview> now) {
      return Change.of(
          id, now, moves, it -> it.was() == entity, it -> it.entity() == entity, truncated);
    }
  }

  /** {@code log} is null unless the change follows from it alone. */
  private record Found(Optional<Change> change, Logged log) {
    boolean isMerged() {
      return log != null
          && change
              .map(Change::now)
              .filter(now -> EntityIds.parse(now.id()) != log.entity)
              .isPresent();
    }
  }

  private record Sample(long id, EntityPreview entity, List<MentionIdQuery> mentions) {}

  public CompletableFuture<Result> read(List<Long> ids) {
    return origins(ids)
        .thenCompose(
            found ->
                (from == 0 ? everything(ids) : changes(found))
                    .thenCompose(changes -> resultOf(found, changes)));
  }

  /** Those of the ids that open the entity in the reader's epoch: its own, and retired ones. */
  public static CompletableFuture<List<Long>> leadingTo(
      long entity, List<Long> ids, SnapshotReader reader) {
    Watchlist now = new Watchlist(reader, reader.shards().epoch());
    return CompletableFutures.inBatches(
        ids,
        MAX_ENTITIES,
        batch ->
            now.origins(batch)
                .thenApply(
                    found ->
                        found.stream()
                            .filter(it -> it.activity.successor() == entity)
                            .map(Origin::id)
                            .toList()));
  }

  private CompletableFuture<List<Origin>> origins(List<Long> ids) {
    return reader
        .shards()
        .queryAll(ids.stream().map(id -> new Activity(id, span())).toList())
        .thenCompose(
            first ->
                forEach(
                    first,
                    it ->
                        follow(
                            new Origin(it.entity(), it, false, false).then(it), new HashSet<>())));
  }

  private CompletableFuture<Result> resultOf(List<Origin> origins, List<Optional<Change>> changes) {
    Map<Long, Change> changed = new HashMap<>();
    changes.forEach(change -> change.ifPresent(it -> changed.put(it.id, it)));
    // An id that was ambiguous, and now leads nowhere, has neither gained nor lost a mention.
    origins.stream()
        .filter(origin -> origin.ledNowhere() && origin.redirected)
        .forEach(origin -> changed.putIfAbsent(origin.id, Change.withoutEntity(origin.id)));
    List<Long> unknown =
        origins.stream()
            .filter(it -> it.isUnknown(changed.containsKey(it.id)))
            .map(Origin::id)
            .toList();
    List<Long> doubtful = origins.stream().filter(Origin::ambiguous).map(Origin::id).toList();
    return forEach(doubtful, this::candidates)
        .thenApply(
            found -> {
              Map<Long, List<String>> candidates = new HashMap<>();
              for (int i = 0; i < doubtful.size(); i++) {
                long id = doubtful.get(i);
                if (!found.get(i).isEmpty()) {
                  candidates.put(id, found.get(i));
                  changed.putIfAbsent(id, Change.withoutEntity(id));
                }
              }
              return new Result(
                  origins.stream().map(it -> changed.get(it.id)).filter(Objects::nonNull).toList(),
                  unknown,
                  candidates);
            });
  }

  /** None unless the id is ambiguous. */
  private CompletableFuture<List<String>> candidates(long id) {
    return reader
        .preview(EntityIds.format(id))
        .thenApply(opened -> List.<String>of())
        .exceptionallyCompose(
            failure ->
                failure.getCause() instanceof AmbiguousIdException ambiguous
                    ? completedFuture(
                        ambiguous.candidates().stream().map(EntityPreview::id).toList())
                    : CompletableFuture.failedFuture(failure));
  }

  private static <T, R> CompletableFuture<List<R>> forEach(
      List<T> entities, Function<T, CompletableFuture<R>> read) {
    return CompletableFutures.inBatches(
        entities, BATCH, batch -> CompletableFutures.all(batch.stream().map(read).toList()));
  }

  NetChanges.Span span() {
    return new NetChanges.Span(from, reader.shards().epoch(), reader.shards().epoch());
  }

  private static boolean isQuiet(Activity.Answer found) {
    return found.prefixes().values().isEmpty();
  }

  /** An id that was retired before the first epoch stands for the entity that it led to then. */
  private CompletableFuture<Origin> follow(Origin origin, Set<Long> passed) {
    Activity.Answer found = origin.activity;
    passed.add(found.entity());
    return !isQuiet(found)
            || found.successor() == EntityIds.NONE
            || passed.contains(found.successor())
        ? completedFuture(origin)
        : reader
            .shards()
            .query(new Activity(found.successor(), span()))
            .thenCompose(next -> follow(origin.then(next), passed));
  }

  private CompletableFuture<List<Optional<Change>>> changes(List<Origin> origins) {
    int share = share(origins.stream().mapToInt(Watchlist::need).sorted().toArray());
    return logged(origins.stream().map(Origin::activity).toList(), share)
        .thenCompose(
            logs ->
                forEach(
                    IntStream.range(0, origins.size()).boxed().toList(),
                    i -> change(origins.get(i), logs.get(i), share)))
        .thenCompose(this::withSuccessors);
  }

  /** Otherwise a follower would miss the filings that came with a merge, or after it. */
  private CompletableFuture<List<Optional<Change>>> withSuccessors(List<Found> found) {
    int share =
        share(
            found.stream()
                .filter(Found::isMerged)
                .mapToInt(it -> (int) Math.min(it.change.get().now.size(), EntityLog.MAX_MENTIONS))
                .sorted()
                .toArray());
    return forEach(
        found,
        it ->
            it.isMerged()
                ? withSuccessor(it.change.get(), it.log, share)
                : completedFuture(it.change));
  }

  private CompletableFuture<Optional<Change>> withSuccessor(Change change, Logged log, int share) {
    return new RedirectedChange(this, share)
        .read(change.id, log, Optional.empty(), Optional.of(change.now))
        .thenApply(compared -> Optional.of(change.withSuccessor(compared)));
  }

  private static int need(Origin origin) {
    return origin.redirected ? EntityLog.MAX_MENTIONS : origin.activity.prefixes().values().size();
  }

  /** Looks at up to {@code share} mentions of each entity. */
  private CompletableFuture<List<Logged>> logged(List<Activity.Answer> found, int share) {
    List<Moves> questions =
        found.stream()
            .flatMap(
                it ->
                    it.prefixes()
                        .values()
                        .intStream()
                        .limit(share)
                        .mapToObj(prefix -> new Moves(it.entity(), prefix, span())))
            .toList();
    return reader
        .shards()
        .queryAll(questions)
        .thenApply(
            answers -> {
              List<Logged> logs = new ArrayList<>();
              int first = 0;
              for (Activity.Answer entity : found) {
                int logged = entity.prefixes().values().size();
                int end = first + Math.min(logged, share);
                List<Move> moves =
                    answers.subList(first, end).stream().flatMap(List::stream).toList();
                boolean truncated = logged > share || entity.prefixes().truncated();
                logs.add(new Logged(entity.entity(), moves, truncated));
                first = end;
              }
              return logs;
            });
  }

  /** How many mentions one entity may have, if all need so many, in ascending order. */
  private static int share(int[] needs) {
    int left = MAX_MENTIONS;
    for (int i = 0; i < needs.length; i++) {
      if (needs[i] > left / (needs.length - i)) {
        return left / (needs.length - i);
      }
      left -= needs[i];
    }
    return EntityLog.MAX_MENTIONS;
  }

  private CompletableFuture<Found> change(Origin origin, Logged log, int share) {
    if (origin.hasEnded() && log.isEmpty()) {
      // It had no mention to lose, so it has gained all that its id opens now.
      return preview(origin.id)
          .thenCompose(
              now -> new RedirectedChange(this, share).read(origin.id, log, Optional.empty(), now))
          .thenApply(change -> new Found(change, null));
    }
    if (!origin.redirected) {
      return log.isEmpty()
          ? completedFuture(new Found(Optional.empty(), null))
          : preview(log.entity).thenApply(now -> new Found(log.asChange(origin.id, now), log));
    }
    return preview(origin.id)
        .thenCompose(
            now ->
                (origin.ledNowhere()
                        ? completedFuture(Optional.<EntityPreview>empty())
                        : preview(log.entity))
                    .thenCompose(
                        heir ->
                            idOf(now) == idOf(heir)
                                ? completedFuture(new Found(log.asChange(origin.id, now), log))
                                : new RedirectedChange(this, share)
                                    .read(origin.id, log, heir, now)
                                    .thenApply(change -> new Found(change, null))));
  }

  /** An ambiguous id opens no entity. */
  private CompletableFuture<Optional<EntityPreview>> preview(long id) {
    return reader
        .preview(EntityIds.format(id))
        .exceptionallyCompose(
            failure ->
                failure.getCause() instanceof AmbiguousIdException
                    ? completedFuture(Optional.empty())
                    : CompletableFuture.failedFuture(failure));
  }

  static long idOf(Optional<EntityPreview> entity) {
    return entity.map(it -> EntityIds.parse(it.id())).orElse(EntityIds.NONE);
  }

  /** Since the empty epoch, each entity has gained all that it has. */
  private CompletableFuture<List<Optional<Change>>> everything(List<Long> ids) {
    int share = Math.min(EntityLog.MAX_MENTIONS, MAX_MENTIONS / Math.max(1, ids.size()));
    return CompletableFutures.inBatches(
        ids,
        BATCH,
        batch ->
            forEach(batch, id -> sample(id, share))
                .thenCompose(
                    found -> allGained(found.stream().flatMap(Optional::stream).toList())));
  }

  private CompletableFuture<Optional<Sample>> sample(long id, int most) {
    return preview(id)
        .thenCompose(
            found ->
                found.isEmpty()
                    ? completedFuture(Optional.empty())
                    : reader
                        .sampleHandles(found.get(), most)
                        .thenApply(
                            handles ->
                                LongStream.of(handles).mapToObj(MentionIdQuery::new).toList())
                        .thenApply(mentions -> Optional.of(new Sample(id, found.get(), mentions))));
  }

  /** It takes one request to each shard, which sends the mentions' ids and not their bodies. */
  private CompletableFuture<List<Optional<Change>>> allGained(List<Sample> samples) {
    return reader
        .shards()
        .queryAll(samples.stream().flatMap(it -> it.mentions.stream()).toList())
        .thenApply(
            mentions -> {
              List<Optional<Change>> changes = new ArrayList<>();
              int first = 0;
              for (Sample sample : samples) {
                int end = first + sample.mentions.size();
                changes.add(Optional.of(allGained(sample, mentions.subList(first, end))));
                first = end;
              }
              return changes;
            });
  }

  private static Change allGained(Sample sample, List<String> mentions) {
    long entity = EntityIds.parse(sample.entity.id());
    List<Move> gained =
        mentions.stream().map(it -> new Move(it, EntityIds.NONE, entity, false)).toList();
    return new Change(
        sample.id,
        sample.entity,
        gained,
        List.of(),
        List.of(),
        gained.size() < sample.entity.size());
  }
}
