package coref.query.links;

import static java.util.concurrent.CompletableFuture.completedFuture;

import coref.inference.schema.EntityIds;
import coref.model.mentions.Mention;
import coref.query.SnapshotReader;
import coref.query.SnapshotReader.EntitySample;
import coref.query.index.DocumentIndex;
import coref.query.postings.ListPlace;
import coref.query.postings.PostingTables;
import coref.query.shard.EntityOfMentionQuery;
import coref.query.shard.PostingsQuery;
import coref.query.shard.ShardClient;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * The other entities that an entity's filings name, each with the ids of those filings.
 *
 * @param sampled whether some of the entity's mentions, or of a filing's, were not read
 */
record Neighbours(long entity, Map<Long, SortedSet<String>> filings, boolean sampled) {
  static final int MAX_OWN_MENTIONS = 200;

  /**
   * Of all its filings together. Short filings are read whole, and the long ones share the rest.
   */
  static final int MAX_OTHER_MENTIONS = 4000;

  /** Empty if there is no such entity. */
  static CompletableFuture<Optional<Neighbours>> of(String id, SnapshotReader reader) {
    return reader
        .sample(id, MAX_OWN_MENTIONS)
        .thenCompose(
            sample ->
                sample.isEmpty()
                    ? completedFuture(Optional.empty())
                    : unlessQuarantined(sample.get(), reader).thenApply(Optional::of));
  }

  /** A quarantined mention is alone in its entity, and is part of no filing. */
  private static CompletableFuture<Neighbours> unlessQuarantined(
      EntitySample sample, SnapshotReader reader) {
    if (sample.entity().size() > 1) {
      return of(sample, reader.shards());
    }
    Neighbours none = new Neighbours(EntityIds.parse(sample.entity().id()), Map.of(), false);
    return reader
        .mentionWithoutTexts(sample.mentions().get(0).id())
        .thenCompose(
            only ->
                only.orElseThrow().quarantined()
                    ? completedFuture(none)
                    : of(sample, reader.shards()));
  }

  private static CompletableFuture<Neighbours> of(EntitySample sample, ShardClient shards) {
    List<String> docs =
        sample.mentions().stream().filter(Mention::hasFiling).map(Mention::doc).distinct().toList();
    Map<String, PostingsQuery.Answer> lists = new LinkedHashMap<>();
    return read(docs, MAX_OTHER_MENTIONS, lists, shards)
        .thenCompose(
            done -> {
              List<String> longer = docs.stream().filter(doc -> !isWhole(lists.get(doc))).toList();
              long used =
                  lists.values().stream()
                      .filter(Neighbours::isWhole)
                      .mapToLong(PostingsQuery.Answer::size)
                      .sum();
              return read(longer, MAX_OTHER_MENTIONS - (int) used, lists, shards);
            })
        .thenCompose(done -> entitiesOfOthers(sample, lists, shards))
        .thenCompose(
            entities ->
                OtherSources.in(lists, sample.mentions(), shards)
                    .thenApply(unlinked -> of(sample, lists, entities, unlinked)));
  }

  /** By handle, for all the filings' mentions but those that are known to be the entity's own. */
  private static CompletableFuture<Map<Long, Long>> entitiesOfOthers(
      EntitySample sample, Map<String, PostingsQuery.Answer> lists, ShardClient shards) {
    LongSet own = new LongOpenHashSet(sample.handles());
    List<EntityOfMentionQuery> questions =
        lists.values().stream()
            .flatMap(list -> list.range().postings().stream())
            .filter(posting -> !own.contains(posting.member()))
            .map(posting -> new EntityOfMentionQuery(posting.member()))
            .toList();
    return shards
        .queryAll(questions)
        .thenApply(
            answers -> {
              Map<Long, Long> entities = new HashMap<>();
              for (int i = 0; i < questions.size(); i++) {
                entities.put(questions.get(i).key(), answers.get(i));
              }
              return entities;
            });
  }

  /** Reads an equal share of so many mentions from each filing's list. */
  private static CompletableFuture<Void> read(
      List<String> docs,
      int mentions,
      Map<String, PostingsQuery.Answer> lists,
      ShardClient shards) {
    return shards
        .queryAll(
            docs.stream()
                .map(
                    doc ->
                        new PostingsQuery(
                            PostingTables.DOCUMENTS,
                            DocumentIndex.keyOf(doc),
                            ListPlace.START,
                            mentions / docs.size()))
                .toList())
        .thenAccept(
            answers -> {
              for (int i = 0; i < docs.size(); i++) {
                lists.put(docs.get(i), answers.get(i));
              }
            });
  }

  private static boolean isWhole(PostingsQuery.Answer list) {
    return list.range().postings().size() == list.size();
  }

  private static Neighbours of(
      EntitySample sample,
      Map<String, PostingsQuery.Answer> lists,
      Map<Long, Long> entities,
      Set<Long> unlinked) {
    Map<Long, SortedSet<String>> filings = new HashMap<>();
    lists.forEach(
        (doc, list) ->
            list.range()
                .postings()
                .forEach(
                    posting -> {
                      Long entity = entities.get(posting.member());
                      if (entity != null && !unlinked.contains(posting.member())) {
                        filings.computeIfAbsent(entity, key -> new TreeSet<>()).add(doc);
                      }
                    }));
    long own = EntityIds.parse(sample.entity().id());
    filings.remove(own);
    return new Neighbours(
        own,
        filings,
        sample.isPartial()
            || lists.values().stream().anyMatch(list -> list.marked() || !isWhole(list)));
  }

  SortedSet<String> filingsWith(long other) {
    return filings.getOrDefault(other, Collections.emptySortedSet());
  }
}
