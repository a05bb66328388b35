package coref.inference.subentities;

import coref.model.Model;
import coref.model.Summary;
import java.util.List;

/**
 * The parts of one entity, and their sum.
 *
 * @param borrowed whether the sum is the only part's own summary, and so may not be changed
 */
public record UnpackedEntity(List<MoveUnit> parts, Summary summary, boolean borrowed) {
  public static UnpackedEntity of(MoveUnit part) {
    return new UnpackedEntity(List.of(part), part.summary(), true);
  }

  public static UnpackedEntity of(List<MoveUnit> parts, Model model) {
    if (parts.size() == 1) {
      return of(parts.get(0));
    }
    Summary sum = model.empty();
    for (MoveUnit part : parts) {
      sum.add(part.summary());
    }
    return new UnpackedEntity(parts, sum, false);
  }
}
