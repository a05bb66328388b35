package coref.inference.entities;

import coref.inference.schema.EntityIds;
import coref.inference.schema.EntityMembers.MemberPage;
import coref.inference.subentities.MoveUnit;
import coref.inference.subentities.UnpackedEntity;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Decides which entity inherits which id, after merges and splits.
 *
 * <p>An id goes with the largest part of its entity. Where two ids would go to the same entity, the
 * one that brings more mentions stays and the other is retired.
 *
 * <p>Users know only what a snapshot has shown. So published ids take precedence over unpublished
 * ones, and an id's parts are the mentions that the last snapshot had under it, wherever earlier
 * rounds have {@linkplain MovedMentions moved} them. An id that an earlier round retired is revived
 * if its largest part ends in an entity with no stronger claim. So mentions that end an epoch
 * grouped as they began it keep their id.
 */
public final class IdInheritance {
  private static final Comparator<IdClaim> STRONGEST_FIRST =
      Comparator.<IdClaim, Boolean>comparing(IdClaim::isPublished)
          .thenComparingLong(claim -> claim.published)
          .thenComparingLong(claim -> claim.size)
          .reversed();

  /** For each id that can be given out here, its claim on the new entity with its largest part. */
  private final Long2ObjectMap<IdClaim> largest = new Long2ObjectLinkedOpenHashMap<>(2);

  /** For each new entity, where its published mentions were. Those that stay are listed too. */
  private final List<List<MovedMentions>> origins = new ArrayList<>();

  private final IdClaim[] winners;
  private final List<RetiredId> retired = new ArrayList<>();

  /** An id that no entity inherits, and the id of the entity that holds most of its mentions. */
  public record RetiredId(StoredEntity entity, long successor) {}

  /** How much of an id's entity went to one new entity. */
  private static final class IdClaim {
    final long id;

    /** Null if an earlier round has retired the id. */
    final StoredEntity entity;

    int successor = -1;
    long published;
    long size;

    IdClaim(long id, StoredEntity entity) {
      this.id = id;
      this.entity = entity;
    }

    boolean isPublished() {
      return entity == null || entity.published();
    }
  }

  public IdInheritance(List<StoredEntity> before, List<UnpackedEntity> after) {
    winners = new IdClaim[after.size()];
    if (before.isEmpty()) {
      return;
    }
    List<MovedMentions> earlier = new ArrayList<>(0);
    for (StoredEntity entity : before) {
      largest.put(entity.id(), new IdClaim(entity.id(), entity));
      earlier.addAll(entity.movedMentions());
    }
    for (MovedMentions moved : earlier) {
      if (moved.holdsId()) {
        largest.put(moved.from(), new IdClaim(moved.from(), null));
      }
    }
    Long2ObjectMap<List<MovedMentions>> byPlace = byHandleOrPage(earlier, after);
    for (int successorIndex = 0; successorIndex < after.size(); successorIndex++) {
      List<MoveUnit> units = after.get(successorIndex).units();
      origins.add(originsOf(units, byPlace));
      for (IdClaim claim : claimsOn(successorIndex, units)) {
        if (STRONGEST_FIRST.compare(claim, largest.get(claim.id)) < 0) {
          largest.put(claim.id, claim);
        }
      }
    }
    List<IdClaim> claims = new ArrayList<>(largest.values());
    claims.sort(STRONGEST_FIRST);
    for (IdClaim claim : claims) {
      if (claim.successor >= 0 && winners[claim.successor] == null) {
        winners[claim.successor] = claim;
      } else if (claim.entity != null) {
        retired.add(
            new RetiredId(
                claim.entity, claim.successor < 0 ? EntityIds.NONE : winners[claim.successor].id));
      }
    }
  }

  /** A decision may have taken a mention off the page on which an earlier round collapsed it. */
  private static Long2ObjectMap<List<MovedMentions>> byHandleOrPage(
      List<MovedMentions> transfers, List<UnpackedEntity> after) {
    Long2ObjectMap<List<MovedMentions>> byPlace = new Long2ObjectOpenHashMap<>(transfers.size());
    if (transfers.isEmpty()) {
      return byPlace;
    }
    LongSet single = new LongOpenHashSet();
    after.forEach(
        successorIndex -> successorIndex.units().forEach(unit -> single.add(unit.handle())));
    single.remove(EntityIds.NONE);
    for (MovedMentions moved : transfers) {
      long place = single.contains(moved.handle()) ? moved.handle() : moved.page();
      byPlace.computeIfAbsent(place, (long absent) -> new ArrayList<>(1)).add(moved);
    }
    return byPlace;
  }

  private List<MovedMentions> originsOf(
      List<MoveUnit> units, Long2ObjectMap<List<MovedMentions>> byPlace) {
    List<MovedMentions> found = new ArrayList<>(units.size());
    for (MoveUnit unit : units) {
      int first = found.size();
      if (!unit.isCollapsed()) {
        for (MovedMentions moved : byPlace.getOrDefault(unit.handle(), List.of())) {
          found.add(new MovedMentions(moved.from(), unit.handle(), EntityIds.NONE, 1, false));
        }
      }
      for (MemberPage page : unit.pages()) {
        for (MovedMentions moved : byPlace.getOrDefault(page.id(), List.of())) {
          found.add(
              new MovedMentions(moved.from(), moved.handle(), page.id(), moved.mentions(), false));
        }
      }
      long unmoved = unit.size() - unit.unpublished();
      for (int i = first; i < found.size(); i++) {
        unmoved -= found.get(i).mentions();
      }
      if (unmoved > 0 && unit.entity() != EntityIds.NONE) {
        long page = unit.isCollapsed() ? unit.pages().get(0).id() : EntityIds.NONE;
        found.add(new MovedMentions(unit.entity(), unit.handle(), page, unmoved, false));
      }
    }
    return found;
  }

  private Iterable<IdClaim> claimsOn(int successorIndex, List<MoveUnit> units) {
    Long2ObjectMap<IdClaim> claims = new Long2ObjectOpenHashMap<>(2);
    for (MoveUnit unit : units) {
      // A new mention has no id to claim, nor has one whose entity is recorded separately.
      if (largest.containsKey(unit.entity())) {
        claimOf(unit.entity(), successorIndex, claims).size += unit.size();
      }
    }
    for (MovedMentions origin : origins.get(successorIndex)) {
      if (largest.containsKey(origin.from())) {
        claimOf(origin.from(), successorIndex, claims).published += origin.mentions();
      }
    }
    return claims.values();
  }

  private IdClaim claimOf(long id, int successorIndex, Long2ObjectMap<IdClaim> claims) {
    IdClaim claim =
        claims.computeIfAbsent(id, (long absent) -> new IdClaim(id, largest.get(id).entity));
    claim.successor = successorIndex;
    return claim;
  }

  /** The entity whose id this one inherits, or null if it needs a {@link #revived} or new id. */
  public StoredEntity predecessor(int successorIndex) {
    return winners[successorIndex] == null ? null : winners[successorIndex].entity;
  }

  /** The retired id that this entity gets back, or {@link EntityIds#NONE}. */
  public long revived(int successorIndex) {
    return winners[successorIndex] == null || winners[successorIndex].entity != null
        ? EntityIds.NONE
        : winners[successorIndex].id;
  }

  /** What the entity's row has to list. The caller may change the list. */
  public List<MovedMentions> movedMentions(int successorIndex) {
    List<MovedMentions> transfers = new ArrayList<>(0);
    if (origins.isEmpty()) {
      return transfers;
    }
    LongSet held = new LongOpenHashSet(0);
    for (MovedMentions origin : origins.get(successorIndex)) {
      long from = origin.from();
      if (winners[successorIndex] == null || from != winners[successorIndex].id) {
        IdClaim claim = largest.get(from);
        boolean holdsId =
            claim != null
                && claim.successor == successorIndex
                && claim.isPublished()
                && held.add(from);
        transfers.add(
            new MovedMentions(from, origin.handle(), origin.page(), origin.mentions(), holdsId));
      }
    }
    return transfers;
  }

  /** Whether the entity's row names other retired ids than its predecessor's does. */
  public boolean holdsOtherIds(int successorIndex) {
    return !heldIn(movedMentions(successorIndex))
        .equals(heldIn(predecessor(successorIndex).movedMentions()));
  }

  private static LongSet heldIn(List<MovedMentions> transfers) {
    LongSet ids = new LongOpenHashSet(0);
    for (MovedMentions moved : transfers) {
      if (moved.holdsId()) {
        ids.add(moved.from());
      }
    }
    return ids;
  }

  public List<RetiredId> retired() {
    return retired;
  }
}
