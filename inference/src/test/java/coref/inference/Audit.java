package coref.inference;

import static org.assertj.core.api.Assertions.assertThat;

import coref.inference.batch.Resolver;
import coref.inference.blocking.Block;
import coref.inference.entities.StoredEntity;
import coref.inference.schema.Assignment;
import coref.inference.schema.Ids;
import coref.inference.schema.Lookup;
import coref.inference.schema.Members;
import coref.inference.schema.Resolution;
import coref.inference.subentities.Part;
import coref.inference.subentities.Whole;
import coref.model.Decision;
import coref.model.factors.Ties;
import coref.model.mentions.Mention;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Checks everything that is stored against everything else, and against the raw mentions. */
public final class Audit {
  private Audit() {}

  /** Returns each mention's entity. */
  public static Map<String, Long> of(Resolver resolver, Map<String, Mention> expected) {
    return of(resolver, expected, Set.of());
  }

  static Map<String, Long> of(
      Resolver resolver, Map<String, Mention> expected, Set<Decision> standing) {
    Resolution resolution = resolver.resolution();
    Map<String, Long> entityOf = new HashMap<>();
    Map<Long, Set<Long>> holders = new HashMap<>();
    Map<Long, Long> mentionsOf = new HashMap<>();
    List<Long> scores = new ArrayList<>();
    resolver.forEachEntity(
        (handles, entity) -> {
          List<Mention> mentions =
              Arrays.stream(handles)
                  .mapToObj(handle -> resolver.at(handle).mention(handle))
                  .toList();
          for (Mention mention : mentions) {
            assertThat(mention).isEqualTo(expected.get(mention.id()));
            assertThat(mention.type()).isEqualTo(mentions.get(0).type());
            assertThat(entityOf.put(mention.id(), entity)).as("a second entity").isNull();
          }
          scores.add(
              People.score(resolver.model(), mentions) + scoreOf(standing, entity, entityOf));
          checkAssignments(entity, resolver);
          Lookup home = resolver.at(entity);
          byte[] row = home.rows().get(home.tables().entities(), entity);
          StoredEntity stored = new StoredEntity(entity, row, resolver.model(), 0);
          assertThat(stored.summary().score())
              .isEqualTo(Whole.of(stored.parts(), resolver.model()).summary().score())
              .isEqualTo(scores.get(scores.size() - 1));
          for (Part part : stored.parts()) {
            for (long key : part.keys()) {
              holders.computeIfAbsent(key, absent -> new HashSet<>()).add(entity);
              mentionsOf.merge(key, part.size(), Long::sum);
            }
          }
        });
    assertThat(entityOf).hasSameSizeAs(expected);
    assertThat(resolution.mentions()).isEqualTo(expected.size());
    assertThat(resolution.entities()).isEqualTo(scores.size());
    assertThat(resolution.score()).isEqualTo(scores.stream().mapToLong(score -> score).sum());
    holders.forEach((key, entities) -> checkBlock(key, entities, mentionsOf.get(key), resolver));
    return entityOf;
  }

  private static long scoreOf(Set<Decision> standing, Long entity, Map<String, Long> entityOf) {
    return standing.stream()
        .filter(one -> one.mentions().stream().map(entityOf::get).allMatch(entity::equals))
        .mapToLong(one -> one.kind() == Decision.Kind.SAME ? Ties.WEIGHT : -Ties.WEIGHT)
        .sum();
  }

  /** The entity that an id leads to. */
  public static long follow(long id, Resolver resolver) {
    while (resolver.at(id).members(id) == null) {
      id = resolver.at(id).successor(id);
      assertThat(id).as("a retired id's successor").isNotEqualTo(Ids.NONE);
    }
    return id;
  }

  private static void checkAssignments(long entity, Resolver resolver) {
    Members members = resolver.at(entity).members(entity);
    assertThat(resolver.at(entity).successor(entity)).isEqualTo(Ids.NONE);
    checkAssignments(members.handles(), new Assignment(entity, Ids.NONE), resolver);
    for (Members.Page page : members.pages()) {
      long[] handles = resolver.at(page.id()).page(page.id());
      assertThat(handles).hasSize(page.size());
      checkAssignments(handles, new Assignment(entity, page.id()), resolver);
    }
  }

  private static void checkAssignments(long[] handles, Assignment expected, Resolver resolver) {
    for (long handle : handles) {
      assertThat(resolver.at(handle).assignment(handle)).isEqualTo(expected);
    }
  }

  private static void checkBlock(long key, Set<Long> entities, long mentions, Resolver resolver) {
    Lookup index = resolver.at(key);
    Block block = Block.of(index.rows().get(index.tables().keys(), key), List.of());
    assertThat(block.holders()).isLessThanOrEqualTo(entities.size());
    if (mentions <= Block.CAP / 2) {
      assertThat(block.holders()).as("of a block that was never full").isEqualTo(entities.size());
    }
    assertThat(block.listed()).allMatch(posting -> entities.contains(posting.entity()));
  }
}
