package coref.query.changes;

import static java.util.concurrent.CompletableFuture.completedFuture;

import coref.query.changes.Watchlist.Change;
import coref.query.changes.Watchlist.Logged;
import coref.query.index.EntityPreview;
import coref.query.shard.ChangeLogQueries.MoveOfMention;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * What a retired id has gained and lost by parting from the entity that it led to. Mentions that
 * have never moved count too, so the members of both entities are read.
 *
 * @param most how many members of each are looked at
 */
record RedirectedChange(Watchlist watchlist, int most) {
  /**
   * @param left the log of the entity that the id led to
   * @param heir what the id of that entity leads to now
   * @param now what the id itself leads to now
   */
  CompletableFuture<Optional<Change>> read(
      long id, Logged left, Optional<EntityPreview> heir, Optional<EntityPreview> now) {
    long before = left.entity();
    long after = Watchlist.idOf(now);
    return members(Watchlist.idOf(heir) == before ? heir : Optional.empty())
        .thenCombine(
            members(now),
            (old, present) ->
                Change.of(
                    id,
                    now,
                    Stream.of(left, old, present)
                        .flatMap(it -> it.moves().stream())
                        .distinct()
                        .toList(),
                    it -> it.was() == before,
                    it -> now.isPresent() && it.entity() == after,
                    left.truncated() || old.truncated() || present.truncated()));
  }

  /** The entity's mentions, each with where it was at the first epoch. */
  private CompletableFuture<Logged> members(Optional<EntityPreview> entity) {
    long id = Watchlist.idOf(entity);
    if (entity.isEmpty()) {
      return completedFuture(new Logged(id, List.of(), false));
    }
    return watchlist
        .reader()
        .sampleHandles(entity.get(), most)
        .thenApply(
            handles ->
                LongStream.of(handles)
                    .mapToObj(it -> new MoveOfMention(it, watchlist.span()))
                    .toList())
        .thenCompose(questions -> watchlist.reader().shards().queryAll(questions))
        .thenApply(moves -> new Logged(id, moves, moves.size() < entity.get().size()));
  }
}
