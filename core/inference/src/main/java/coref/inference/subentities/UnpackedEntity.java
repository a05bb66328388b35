package coref.inference.subentities;

import coref.model.Model;
import coref.model.Summary;
import java.util.List;

/**
 * The units of one entity, and their sum.
 *
 * @param shared whether the sum is the only unit's own summary, and so may not be changed
 */
public record UnpackedEntity(List<MoveUnit> units, Summary summary, boolean shared) {
  public static UnpackedEntity of(MoveUnit unit) {
    return new UnpackedEntity(List.of(unit), unit.summary(), true);
  }

  public static UnpackedEntity of(List<MoveUnit> parts, Model model) {
    if (parts.size() == 1) {
      return of(parts.get(0));
    }
    Summary sum = model.empty();
    for (MoveUnit unit : parts) {
      sum.add(unit.summary());
    }
    return new UnpackedEntity(parts, sum, false);
  }
}
