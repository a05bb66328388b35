package coref.cli.evaluation;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import coref.batch.labels.LabelTable.Pair;
import coref.tools.evaluation.QualityScores.PrecisionRecall;
import java.util.List;
import java.util.StringJoiner;

/**
 * The scores of an assignment on a user's labels, and its errors.
 *
 * @param epoch null if a file was scored
 * @param judged how many labels count
 * @param bCubed null if the labels are pairs
 * @param missing the labelled mentions that the assignment lacks
 */
public record LabelReport(
    Long epoch,
    int judged,
    PrecisionRecall pairwise,
    PrecisionRecall bCubed,
    List<Pair> falseMerges,
    List<Pair> missedMerges,
    List<String> missing) {
  private static final int MAX_SHOWN = 20;

  public String text() {
    StringJoiner lines = new StringJoiner(System.lineSeparator());
    lines.add(judged + " labelled " + unit() + (epoch == null ? "" : ", at epoch " + epoch));
    lines.add("          precision    recall        F1").add(row("pairwise", pairwise));
    if (bCubed != null) {
      lines.add(row("B-cubed", bCubed));
    }
    list("false merges", falseMerges.stream().map(LabelReport::describe).toList(), lines);
    list("missed merges", missedMerges.stream().map(LabelReport::describe).toList(), lines);
    if (!missing.isEmpty()) {
      list("left out, since the assignment lacks them", missing, lines);
    }
    return lines.toString();
  }

  public String json() {
    ObjectNode json = JsonNodeFactory.instance.objectNode().put("epoch", epoch).put(unit(), judged);
    put(pairwise, json.putObject("pairwise"));
    if (bCubed != null) {
      put(bCubed, json.putObject("b_cubed"));
    }
    put(falseMerges, json.putArray("false_merges"));
    put(missedMerges, json.putArray("missed_merges"));
    missing.forEach(json.putArray("missing")::add);
    return json.toString();
  }

  private String unit() {
    return bCubed == null ? "pairs" : "mentions";
  }

  private static String row(String name, PrecisionRecall it) {
    return "%-9s %s".formatted(name, ScoreFormat.row(it));
  }

  private static String describe(Pair pair) {
    return pair.first() + "\t" + pair.second();
  }

  private static void list(String title, List<String> items, StringJoiner lines) {
    lines.add(title + ": " + items.size());
    items.stream().limit(MAX_SHOWN).forEach(item -> lines.add("  " + item));
    if (items.size() > MAX_SHOWN) {
      lines.add("  and " + (items.size() - MAX_SHOWN) + " more, which --json lists");
    }
  }

  private static void put(PrecisionRecall it, ObjectNode json) {
    json.put("precision", orNull(it.precision()))
        .put("recall", orNull(it.recall()))
        .put("f1", orNull(it.f1()));
  }

  private static Double orNull(double score) {
    return Double.isNaN(score) ? null : score;
  }

  private static void put(List<Pair> pairs, ArrayNode json) {
    pairs.forEach(pair -> json.addArray().add(pair.first()).add(pair.second()));
  }
}
