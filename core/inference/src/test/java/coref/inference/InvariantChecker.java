package coref.inference;

import static org.assertj.core.api.Assertions.assertThat;

import coref.inference.batch.InMemoryResolver;
import coref.inference.blocking.BlockingIndexRow;
import coref.inference.blocking.ValueHolders;
import coref.inference.entities.StoredEntity;
import coref.inference.schema.Assignment;
import coref.inference.schema.EntityIds;
import coref.inference.schema.EntityMembers;
import coref.inference.schema.ResolutionState;
import coref.inference.schema.ShardLookup;
import coref.inference.subentities.MoveUnit;
import coref.inference.subentities.UnpackedEntity;
import coref.model.Decision;
import coref.model.factors.ConstraintFactor;
import coref.model.mentions.Mention;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Checks everything that is stored against everything else, and against the raw mentions. */
public final class InvariantChecker {
  private InvariantChecker() {}

  /** Returns each mention's entity. */
  public static Map<String, Long> of(InMemoryResolver resolver, Map<String, Mention> expected) {
    return of(resolver, expected, Set.of());
  }

  static Map<String, Long> of(
      InMemoryResolver resolver, Map<String, Mention> expected, Set<Decision> standing) {
    ResolutionState resolution = resolver.resolution();
    Map<String, Long> entityOf = new HashMap<>();
    Map<Long, Set<Long>> holders = new HashMap<>();
    Map<Long, Long> mentionsOf = new HashMap<>();
    List<Long> scores = new ArrayList<>();
    resolver.forEachEntity(
        (handles, entity) -> {
          List<Mention> mentions =
              Arrays.stream(handles)
                  .mapToObj(handle -> resolver.shardFor(handle).mention(handle))
                  .toList();
          for (Mention mention : mentions) {
            assertThat(mention).isEqualTo(expected.get(mention.id()));
            assertThat(mention.type()).isEqualTo(mentions.get(0).type());
            assertThat(entityOf.put(mention.id(), entity)).as("a second entity").isNull();
          }
          scores.add(
              TestPopulation.score(resolver.model(), mentions)
                  + scoreOf(standing, entity, entityOf));
          checkAssignments(entity, resolver);
          ShardLookup home = resolver.shardFor(entity);
          byte[] row = home.rows().get(home.tables().entities(), entity);
          StoredEntity stored = new StoredEntity(entity, row, resolver.model(), 0);
          assertThat(stored.summary().score())
              .isEqualTo(UnpackedEntity.of(stored.units(), resolver.model()).summary().score())
              .isEqualTo(scores.get(scores.size() - 1));
          for (MoveUnit unit : stored.units()) {
            for (long key : unit.keys()) {
              holders.computeIfAbsent(key, absent -> new HashSet<>()).add(entity);
              mentionsOf.merge(key, unit.size(), Long::sum);
            }
          }
        });
    assertThat(entityOf).hasSameSizeAs(expected);
    assertThat(resolution.mentions()).isEqualTo(expected.size());
    assertThat(resolution.entities()).isEqualTo(scores.size());
    assertThat(resolution.score()).isEqualTo(scores.stream().mapToLong(score -> score).sum());
    holders.forEach((key, entities) -> checkBlock(key, entities, mentionsOf.get(key), resolver));
    checkValueHolders(expected.values(), resolver);
    return entityOf;
  }

  /** Asks for each mention's first value, then its second, so that one cannot hide another. */
  private static void checkValueHolders(Collection<Mention> mentions, InMemoryResolver resolver) {
    Map<List<Object>, List<long[]>> lots = new HashMap<>();
    for (Mention mention : mentions) {
      ShardLookup shard = resolver.shardFor(ShardLookup.keyOf(mention.id()));
      long handle = shard.handleOf(mention.id());
      LongList values = new LongArrayList();
      resolver.model().summarize(shard.effectiveMention(handle), values::add);
      for (int lot = 0; lot < values.size(); lot++) {
        lots.computeIfAbsent(List.of(shard, lot), absent -> new ArrayList<>())
            .add(new long[] {handle, values.getLong(lot)});
      }
    }
    lots.forEach(
        (lot, held) -> {
          ShardLookup shard = (ShardLookup) lot.get(0);
          long[] values = held.stream().mapToLong(pair -> pair[1]).toArray();
          LongSet found = ValueHolders.find(values, shard.rows(), shard.tables());
          assertThat(held).as("holders of values").allMatch(pair -> found.contains(pair[0]));
        });
  }

  private static long scoreOf(Set<Decision> standing, Long entity, Map<String, Long> entityOf) {
    return standing.stream()
        .filter(one -> one.mentions().stream().map(entityOf::get).allMatch(entity::equals))
        .mapToLong(
            one ->
                one.kind() == Decision.Kind.SAME
                    ? ConstraintFactor.WEIGHT
                    : -ConstraintFactor.WEIGHT)
        .sum();
  }

  /** The entity that an id leads to. */
  public static long follow(long id, InMemoryResolver resolver) {
    while (resolver.shardFor(id).members(id) == null) {
      long successor = resolver.shardFor(id).successor(id);
      assertThat(successor).as("a retired id's successor").isNotIn(EntityIds.NONE, id);
      id = successor;
    }
    return id;
  }

  private static void checkAssignments(long entity, InMemoryResolver resolver) {
    EntityMembers members = resolver.shardFor(entity).members(entity);
    assertThat(resolver.shardFor(entity).successor(entity)).isEqualTo(EntityIds.NONE);
    checkAssignments(members.handles(), new Assignment(entity, EntityIds.NONE), resolver);
    for (EntityMembers.MemberPage page : members.pages()) {
      long[] handles = resolver.shardFor(page.id()).page(page.id());
      assertThat(handles).hasSize(page.size());
      checkAssignments(handles, new Assignment(entity, page.id()), resolver);
    }
  }

  private static void checkAssignments(
      long[] handles, Assignment expected, InMemoryResolver resolver) {
    for (long handle : handles) {
      assertThat(resolver.shardFor(handle).assignment(handle)).isEqualTo(expected);
    }
  }

  private static void checkBlock(
      long key, Set<Long> entities, long mentions, InMemoryResolver resolver) {
    ShardLookup index = resolver.shardFor(key);
    BlockingIndexRow block =
        BlockingIndexRow.of(index.rows().get(index.tables().keys(), key), List.of());
    assertThat(block.size()).isLessThanOrEqualTo(entities.size());
    if (mentions <= BlockingIndexRow.MAX_LISTED / 2) {
      assertThat(block.size()).as("of a block that was never full").isEqualTo(entities.size());
    }
    assertThat(block.listed()).allMatch(update -> entities.contains(update.entity()));
  }
}
