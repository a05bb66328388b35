package coref.inference;

import static org.assertj.core.api.Assertions.assertThat;

import coref.inference.batch.InMemoryResolver;
import coref.inference.batch.SnapshotRows;
import coref.inference.blocking.BlockMembers;
import coref.inference.blocking.BlockingIndexRow;
import coref.inference.blocking.ValueHolders;
import coref.inference.entities.StoredEntity;
import coref.inference.schema.Assignment;
import coref.inference.schema.EntityIds;
import coref.inference.schema.EntityMembers;
import coref.inference.schema.ResolutionState;
import coref.inference.schema.ShardLookup;
import coref.inference.stages.decisions.MentionConstraints;
import coref.inference.subentities.MoveUnit;
import coref.inference.subentities.UnpackedEntity;
import coref.model.Decision;
import coref.model.Model;
import coref.model.Summary;
import coref.model.factors.ConstraintFactor;
import coref.model.mentions.Mention;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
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
    SnapshotRows snapshot = resolver.snapshot();
    Map<Long, List<Mention>> entities =
        check(snapshot, snapshot.resolution().model() == null ? null : resolver.model());
    Map<String, Long> entityOf = new HashMap<>();
    entities.forEach(
        (entity, mentions) -> {
          for (Mention mention : mentions) {
            assertThat(mention).isEqualTo(expected.get(mention.id()));
            entityOf.put(mention.id(), entity);
          }
          assertThat(stored(entity, snapshot, resolver.model()).summary().score())
              .isEqualTo(
                  TestPopulation.score(resolver.model(), mentions)
                      + scoreOf(standing, entity, entityOf));
        });
    assertThat(entityOf).hasSameSizeAs(expected);
    return entityOf;
  }

  /**
   * Checks any snapshot, with no knowledge of its input. An empty one may have no model. Returns
   * each entity's mentions.
   */
  public static Map<Long, List<Mention>> check(SnapshotRows snapshot, Model model) {
    Map<Long, List<Mention>> entities = new HashMap<>();
    Set<String> ids = new HashSet<>();
    Map<Long, Set<Long>> holders = new HashMap<>();
    Map<Long, Long> mentionsOf = new HashMap<>();
    List<Long> scores = new ArrayList<>();
    snapshot.forEachEntity(
        (handles, entity) -> {
          List<Mention> mentions = new ArrayList<>();
          Summary fromText = model.empty();
          for (long handle : handles) {
            ShardLookup shard = snapshot.shardFor(handle);
            Mention mention = shard.mention(handle);
            mentions.add(mention);
            assertThat(mention.type()).isEqualTo(mentions.get(0).type());
            assertThat(ids.add(mention.id())).as("%s has one entity", mention.id()).isTrue();
            fromText.add(
                model
                    .summarize(shard.effectiveMention(handle))
                    .withConstraints(MentionConstraints.current(shard.rows(), handle)));
          }
          entities.put(entity, mentions);
          scores.add(fromText.score());
          checkAssignments(entity, snapshot);
          StoredEntity stored = stored(entity, snapshot, model);
          assertThat(stored.summary().score())
              .isEqualTo(UnpackedEntity.of(stored.units(), model).summary().score())
              .isEqualTo(fromText.score());
          for (MoveUnit unit : stored.units()) {
            for (long key : unit.keys()) {
              holders.computeIfAbsent(key, absent -> new HashSet<>()).add(entity);
              mentionsOf.merge(key, unit.size(), Long::sum);
            }
          }
        });
    ResolutionState resolution = snapshot.resolution();
    assertThat(resolution.mentions()).isEqualTo(ids.size());
    assertThat(resolution.entities()).isEqualTo(entities.size());
    assertThat(resolution.score()).isEqualTo(scores.stream().mapToLong(score -> score).sum());
    Set<String> assigned = new HashSet<>();
    snapshot.forEachRow(
        snapshot.tables().assignments(),
        (row, handle) -> assigned.add(snapshot.shardFor(handle).idAt(handle)));
    assertThat(assigned).as("the mentions that have an assignment").isEqualTo(ids);
    snapshot.forEachRow(snapshot.tables().keys(), (row, key) -> holders.putIfAbsent(key, Set.of()));
    holders.forEach(
        (key, held) -> checkBlock(key, held, mentionsOf.getOrDefault(key, 0L), snapshot));
    checkValueHolders(ids, snapshot, model);
    return entities;
  }

  private static StoredEntity stored(long entity, SnapshotRows snapshot, Model model) {
    byte[] row = snapshot.shardFor(entity).rows().get(snapshot.tables().entities(), entity);
    return new StoredEntity(entity, row, model, 0);
  }

  /** Asks for each mention's first value, then its second, so that one cannot hide another. */
  private static void checkValueHolders(Set<String> ids, SnapshotRows snapshot, Model model) {
    Map<List<Object>, List<long[]>> lots = new HashMap<>();
    for (String id : ids) {
      ShardLookup shard = snapshot.shardFor(ShardLookup.keyOf(id));
      long handle = shard.handleOf(id);
      LongList values = new LongArrayList();
      model.summarize(shard.effectiveMention(handle), values::add);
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

  /** A published id has to be live or retired, so that it is never drawn again. */
  public static void assertReserved(long id, InMemoryResolver resolver) {
    if (resolver.shardFor(id).members(id) == null) {
      assertThat(resolver.shardFor(id).successor(id)).as("a redirect").isNotEqualTo(EntityIds.NONE);
    }
  }

  private static void checkAssignments(long entity, SnapshotRows snapshot) {
    EntityMembers members = snapshot.shardFor(entity).members(entity);
    assertThat(snapshot.shardFor(entity).successor(entity)).isEqualTo(EntityIds.NONE);
    checkAssignments(members.handles(), new Assignment(entity, EntityIds.NONE), snapshot);
    for (EntityMembers.MemberPage page : members.pages()) {
      long[] handles = snapshot.shardFor(page.id()).page(page.id());
      assertThat(handles).hasSize(page.size());
      checkAssignments(handles, new Assignment(entity, page.id()), snapshot);
    }
  }

  private static void checkAssignments(long[] handles, Assignment expected, SnapshotRows snapshot) {
    for (long handle : handles) {
      assertThat(snapshot.shardFor(handle).assignment(handle)).isEqualTo(expected);
    }
  }

  private static void checkBlock(
      long key, Set<Long> entities, long mentions, SnapshotRows snapshot) {
    ShardLookup index = snapshot.shardFor(key);
    BlockMembers block = BlockMembers.of(key, index);
    assertThat(block.count()).isLessThanOrEqualTo(entities.size());
    if (mentions <= BlockingIndexRow.MAX_LISTED / 2) {
      assertThat(block.count()).as("of a block that was never full").isEqualTo(entities.size());
    }
    assertThat(Arrays.stream(block.listed())).allMatch(entities::contains);
  }
}
