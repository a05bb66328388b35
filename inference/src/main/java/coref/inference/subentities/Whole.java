package coref.inference.subentities;

import coref.model.Model;
import coref.model.Summary;
import java.util.List;

/**
 * The parts of one entity, and their sum.
 *
 * @param borrowed whether the sum is the only part's own summary, and so may not be changed
 */
public record Whole(List<Part> parts, Summary summary, boolean borrowed) {
  public static Whole of(Part part) {
    return new Whole(List.of(part), part.summary(), true);
  }

  public static Whole of(List<Part> parts, Model model) {
    if (parts.size() == 1) {
      return of(parts.get(0));
    }
    Summary sum = model.empty();
    for (Part part : parts) {
      sum.add(part.summary());
    }
    return new Whole(parts, sum, false);
  }
}
