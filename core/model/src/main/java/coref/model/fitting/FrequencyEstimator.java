package coref.model.fitting;

import coref.model.comparison.IdfKeys;
import coref.model.comparison.IdfTable;
import coref.model.features.Features;
import coref.model.features.TokenizedField;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongMaps;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/**
 * Counts how many entities of the uniform sample have each value. Entities are counted and not
 * mentions, so that a very large entity's own address stays as telling as anyone's.
 */
final class FrequencyEstimator {
  /** Rarer values are not listed: one estimate for them all is more accurate than their counts. */
  static final int MIN_LISTED_COUNT = 3;

  /** A field's number is a bit of a long. */
  private static final int MAX_KEYS = 50;

  private static final int MAX_LISTED_PER_KEY = 10_000;
  static final int MAX_LISTED_ANYWHERE = 50_000;

  /**
   * The IDF of what is not listed. Pooled, a key's words would make its whole values seem common.
   */
  record UnlistedIdf(double part, double whole) {
    static final UnlistedIdf UNKNOWN = new UnlistedIdf(0, 0);
  }

  /** The values of one key. */
  private static final class FieldCounts {
    final String key;

    /** By token: the entities that have it in the high half, the last of them in the low. */
    final Long2LongOpenHashMap entityCounts = new Long2LongOpenHashMap();

    int entities;
    int lastEntity;

    FieldCounts(String key) {
      this.key = key;
    }

    void count(long token, int entity) {
      entities += entity == lastEntity ? 0 : 1;
      lastEntity = entity;
      long before = entityCounts.get(token);
      if ((int) before != entity) {
        entityCounts.put(token, ((before >> 32) + 1) << 32 | entity);
      }
    }
  }

  private final Map<String, FieldCounts> columns = new HashMap<>();
  private final IdfTable idfTable = new IdfTable();
  private final Map<String, UnlistedIdf> unlisted = new LinkedHashMap<>();

  FrequencyEstimator(List<List<SampledMention>> entities, boolean person) {
    IdentifierOwners owners = new IdentifierOwners(entities);
    for (int e = 0; e < entities.size(); e++) {
      for (SampledMention observation : entities.get(e)) {
        if (observation.uniform()) {
          Features features = observation.features();
          count(features, e + 1, person);
          if (features.identifier() != null && !owners.isOfStrayPiece(features, e)) {
            count(IdfKeys.IDENTIFIER, features.identifier(), e + 1);
          }
        }
      }
    }
    columns.values().stream()
        .sorted(Comparator.<FieldCounts>comparingInt(c -> -c.entities).thenComparing(c -> c.key))
        .limit(MAX_KEYS)
        .forEach(this::list);
  }

  IdfTable idfTable() {
    return idfTable;
  }

  double idf(String key, long token) {
    UnlistedIdf rest = unlisted.getOrDefault(key, UnlistedIdf.UNKNOWN);
    return idfTable.get(token, TokenizedField.isWhole(token) ? rest.whole : rest.part);
  }

  /** By key, the commonest first. */
  Map<String, UnlistedIdf> unlisted() {
    return unlisted;
  }

  private void count(Features features, int entity, boolean person) {
    for (String word : features.name().words()) {
      count(IdfKeys.WORD, word, entity);
    }
    if (person) {
      count(IdfKeys.INITIAL, features.name().words().get(0).substring(0, 1), entity);
    }
    FieldCounts anywhere = columns.computeIfAbsent(IdfKeys.ANYWHERE, FieldCounts::new);
    for (TokenizedField field : features.fields()) {
      FieldCounts column = columns.computeIfAbsent(field.key(), FieldCounts::new);
      for (long token : field.tokens()) {
        column.count(token, entity);
        anywhere.count(field.keyIndependent(token), entity);
      }
    }
  }

  private void count(String key, String text, int entity) {
    columns.computeIfAbsent(key, FieldCounts::new).count(TokenizedField.token(key, text), entity);
  }

  /** The count that a value needs, so that at most this many are listed. */
  static long minListedCount(LongStream all, int most) {
    long[] counts = all.sorted().toArray();
    return counts.length <= most
        ? MIN_LISTED_COUNT
        : Math.max(MIN_LISTED_COUNT, counts[counts.length - most] + 1);
  }

  private void list(FieldCounts column) {
    int most = column.key.equals(IdfKeys.ANYWHERE) ? MAX_LISTED_ANYWHERE : MAX_LISTED_PER_KEY;
    long least = minListedCount(column.entityCounts.values().longStream().map(h -> h >> 32), most);
    column.entityCounts.forEach(
        (token, holders) -> {
          if (holders >> 32 >= least) {
            idfTable.put(token, StrictMath.log(column.entities / ((holders >> 32) - 1.0)));
          }
        });
    unlisted.put(
        column.key, new UnlistedIdf(unlisted(column, least, false), unlisted(column, least, true)));
  }

  /** By Good-Turing: how many other entities of the sample have one entity's unlisted value. */
  private static double unlisted(FieldCounts column, long least, boolean whole) {
    double others = 1;
    double held = 2;
    for (Long2LongMap.Entry entry : Long2LongMaps.fastIterable(column.entityCounts)) {
      long count =
          TokenizedField.isWhole(entry.getLongKey()) == whole ? entry.getLongValue() >> 32 : 0;
      held += count < least ? count : 0;
      others += count <= least ? count * (count - 1) : 0;
    }
    others = Math.min(others / held, least - 1.0);
    return StrictMath.log((column.entities + WeightEstimator.UNSEEN_ENTITIES) / others);
  }
}
