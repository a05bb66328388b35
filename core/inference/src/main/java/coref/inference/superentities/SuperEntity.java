package coref.inference.superentities;

import coref.inference.entities.StoredEntity;
import coref.inference.subentities.MoveUnit;
import coref.inference.subentities.UnpackedEntity;
import coref.model.Model;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;

/**
 * Entities that are sampled together.
 *
 * @param center a key of this shard; new ids are made beside it
 * @param before the stored entities that it consists of
 * @param start their units and any new ones, as the search finds them
 * @param rewrite whether the units differ from the stored ones even if none moves
 * @param probeKeys keys by which to look for candidates, however many hold them
 */
public record SuperEntity(
    long center,
    List<StoredEntity> before,
    List<UnpackedEntity> start,
    boolean rewrite,
    LongPredicate probeKeys) {

  public static SuperEntity of(long host, List<StoredEntity> entities, LongPredicate probes) {
    List<UnpackedEntity> start = entities.stream().map(StoredEntity::unpacked).toList();
    return new SuperEntity(host, entities, start, false, probes);
  }

  /** The start for an entity whose revised mentions may have become someone else's. */
  public static List<UnpackedEntity> withEachAlone(
      List<MoveUnit> remaining, List<MoveUnit> revised, Model model) {
    List<UnpackedEntity> start = new ArrayList<>();
    if (!remaining.isEmpty()) {
      start.add(UnpackedEntity.of(remaining, model));
    }
    revised.forEach(unit -> start.add(UnpackedEntity.of(unit)));
    return start;
  }
}
