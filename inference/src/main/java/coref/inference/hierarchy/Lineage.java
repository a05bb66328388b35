package coref.inference.hierarchy;

import coref.inference.rows.Ids;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * Which entity inherits which id, after merges and splits.
 *
 * <p>An id goes with the largest part of its entity. Where two ids would go to the same entity, the
 * one that brings more stays and the other is retired. Users know only what a snapshot has shown,
 * so published ids and mentions count before fresh ones.
 */
public final class Lineage {
  private static final Comparator<Claim> STRONGEST_FIRST =
      Comparator.<Claim, Boolean>comparing(claim -> claim.id.published())
          .thenComparingLong(claim -> claim.published)
          .thenComparingLong(claim -> claim.size)
          .reversed();

  private final StoredEntity[] forebears;
  private final List<Retired> retired = new ArrayList<>();

  /** An id that no entity inherits, and the id of the entity that holds most of its mentions. */
  public record Retired(StoredEntity entity, long successor) {}

  /** How much of an id's entity went to one heir. */
  private static final class Claim {
    final StoredEntity id;
    int heir = -1;
    long published;
    long size;

    Claim(StoredEntity id) {
      this.id = id;
    }
  }

  public Lineage(List<StoredEntity> before, List<Whole> after) {
    forebears = new StoredEntity[after.size()];
    if (before.isEmpty()) {
      return;
    }
    Long2ObjectMap<Claim> largest = new Long2ObjectOpenHashMap<>();
    before.forEach(entity -> largest.put(entity.id(), new Claim(entity)));
    for (int heir = 0; heir < after.size(); heir++) {
      for (Claim claim : claimsOn(heir, after.get(heir).parts(), largest)) {
        if (STRONGEST_FIRST.compare(claim, largest.get(claim.id.id())) < 0) {
          largest.put(claim.id.id(), claim);
        }
      }
    }
    Claim[] claims = before.stream().map(entity -> largest.get(entity.id())).toArray(Claim[]::new);
    Arrays.sort(claims, STRONGEST_FIRST);
    for (Claim claim : claims) {
      if (claim.heir >= 0 && forebears[claim.heir] == null) {
        forebears[claim.heir] = claim.id;
      } else {
        retired.add(new Retired(claim.id, claim.heir < 0 ? Ids.NONE : forebears[claim.heir].id()));
      }
    }
  }

  private static Iterable<Claim> claimsOn(int heir, List<Part> parts, Long2ObjectMap<Claim> ids) {
    Long2ObjectMap<Claim> claims = new Long2ObjectOpenHashMap<>(2);
    for (Part part : parts) {
      if (part.entity() != Ids.NONE) {
        Claim claim = claims.computeIfAbsent(part.entity(), (long id) -> new Claim(ids.get(id).id));
        claim.heir = heir;
        claim.published += part.size() - part.fresh();
        claim.size += part.size();
      }
    }
    return claims.values();
  }

  /** The entity whose id this one inherits, or null if it needs a new id. */
  public StoredEntity forebear(int heir) {
    return forebears[heir];
  }

  public List<Retired> retired() {
    return retired;
  }
}
