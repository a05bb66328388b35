package coref.query;

import static java.util.concurrent.CompletableFuture.completedFuture;

import coref.inference.schema.Ids;
import coref.model.mentions.Mention;
import coref.query.SnapshotReader.Listing;
import coref.query.index.Entity;
import coref.query.index.Spelling;
import coref.query.results.Cursor;
import coref.query.results.Page;
import coref.query.shard.Asker;
import coref.query.shard.MembersOf;
import coref.query.shard.MentionAt;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Reads one page of an entity: its members from its home, for a large one their handles from its
 * pages, and then the mentions from the shards of their ids.
 *
 * @param cursor null for the first page
 */
record EntityPage(Asker asker, int limit, Cursor cursor) {
  CompletableFuture<Optional<Listing>> read(long id) {
    if (id == Ids.NONE) {
      return completedFuture(Optional.empty());
    }
    long from = cursor == null ? 0 : cursor.position();
    return asker
        .ask(new MembersOf(id, from, limit))
        .thenCompose(
            members -> {
              Entity entity = members.entity();
              if (entity == null) {
                return read(members.successor());
              }
              if (cursor != null && (cursor.listing() != id || from >= entity.size())) {
                throw Cursor.refused();
              }
              return mentionsOf(members)
                  .thenCombine(
                      withName(entity, asker),
                      (mentions, named) -> {
                        long end = from + mentions.size();
                        Cursor next =
                            end < entity.size() ? new Cursor(asker.epoch(), id, end) : null;
                        return Optional.of(new Listing(named, new Page<>(mentions, next)));
                      });
            });
  }

  /**
   * The entity with a name. Its profile has none once all the mentions with the shown spelling have
   * left, since it keeps no other as text. Then the first mention's is taken.
   */
  static CompletableFuture<Entity> withName(Entity entity, Asker asker) {
    if (!entity.name().isEmpty()) {
      return completedFuture(entity);
    }
    return asker
        .ask(new MembersOf(Ids.parse(entity.id()), 0, 1))
        .thenCompose(new EntityPage(asker, 1, null)::mentionsOf)
        .thenApply(first -> Spelling.shorten(first.get(0).name()))
        .thenApply(
            name -> new Entity(entity.id(), entity.type(), name, entity.size(), entity.attrs()));
  }

  private CompletableFuture<List<Mention>> mentionsOf(MembersOf.Answer members) {
    return asker
        .askAll(members.pages())
        .thenCompose(
            pages ->
                asker.askAll(
                    Stream.concat(Stream.of(members.handles()), pages.stream())
                        .flatMapToLong(LongStream::of)
                        .mapToObj(handle -> new MentionAt(handle, Page.BYTES / limit))
                        .toList()))
        .thenCompose(this::complete);
  }

  /** Ends the page where its bytes run out, and fetches those on it that exceeded an even share. */
  private CompletableFuture<List<Mention>> complete(List<MentionAt.Answer> answers) {
    List<Mention> mentions = new ArrayList<>();
    List<MentionAt> lengthy = new ArrayList<>();
    long bytes = 0;
    for (int i = 0; i < answers.size() && bytes < Page.BYTES; i++) {
      MentionAt.Answer answer = answers.get(i);
      bytes += answer.bytes();
      mentions.add(answer.mention());
      if (answer.mention() == null) {
        lengthy.add(new MentionAt(answer.handle(), answer.bytes()));
      }
    }
    return asker
        .askAll(lengthy)
        .thenApply(
            fetched -> {
              Iterator<MentionAt.Answer> next = fetched.iterator();
              mentions.replaceAll(mention -> mention == null ? next.next().mention() : mention);
              return mentions;
            });
  }
}
