package coref.batch.registers;

import coref.model.dates.FilingDate;
import coref.model.mentions.JsonValues;
import coref.model.mentions.Relation;
import coref.model.mentions.RelationJson;
import coref.model.text.DateRange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Builds a relation's terms from a register's texts. A text that is no share or no date, such as
 * "majority", goes into the role, so that the analyst still sees it.
 */
final class StatedTerms {
  private static final Pattern RANGE = Pattern.compile("(.+?)\\s*(?:-|–|\\bto\\b)\\s*(.+)");

  private final List<Double> shares = new ArrayList<>();
  private final List<String> starts = new ArrayList<>();
  private final List<String> ends = new ArrayList<>();
  private final List<String> words = new ArrayList<>();
  private Double minShare;
  private Double maxShare;

  StatedTerms role(String text) {
    if (!text.isBlank() && !words.contains(text.strip())) {
      words.add(text.strip());
    }
    return this;
  }

  /** Reads 60, 60% or 25-50%. Several different shares make a range. */
  StatedTerms share(String text) {
    Matcher range = RANGE.matcher(text.strip());
    Double exact = RelationJson.percent(text);
    if (exact != null) {
      shares.add(exact);
    } else if (range.matches()
        && RelationJson.percent(range.group(1)) != null
        && RelationJson.percent(range.group(2)) != null) {
      share(range.group(1)).share(range.group(2));
    } else if (!text.isBlank()) {
      role("share " + text.strip());
    }
    return this;
  }

  /** Either may be blank. They count only if no {@link #share} is given. */
  StatedTerms shareBetween(String min, String max) {
    minShare = RelationJson.percent(min);
    maxShare = RelationJson.percent(max);
    return minShare != null && maxShare != null && minShare > maxShare
        ? shareBetween(max, min)
        : this;
  }

  StatedTerms start(String text) {
    return date(text, starts, "from ");
  }

  StatedTerms end(String text) {
    return date(text, ends, "until ");
  }

  private StatedTerms date(String text, List<String> dates, String caption) {
    String date = FilingDate.ofJson(JsonValues.quoted(text));
    if (date != null) {
      dates.add(date);
    } else if (!text.isBlank()) {
      role(caption + text.strip());
    }
    return this;
  }

  /** Of several dates it takes the earliest start and the latest end. */
  Relation.Terms build() {
    String start = starts.stream().min(Comparator.naturalOrder()).orElse(null);
    String end = ends.stream().max(Comparator.naturalOrder()).orElse(null);
    if (!new DateRange(start, null).overlaps(new DateRange(null, end))) {
      role("from " + start);
      start = null;
    }
    Double min = shares.stream().min(Comparator.naturalOrder()).orElse(minShare);
    Double max = shares.stream().max(Comparator.naturalOrder()).orElse(maxShare);
    String role =
        words.isEmpty() ? null : cut(String.join(", ", words), RelationJson.MAX_ROLE_LENGTH);
    return Objects.equals(min, max)
        ? new Relation.Terms(min, null, null, start, end, role)
        : new Relation.Terms(null, min, max, start, end, role);
  }

  /** At most so many characters, and no half of a surrogate pair. */
  static String cut(String text, int length) {
    return text.length() <= length
        ? text
        : text.substring(0, Character.isLowSurrogate(text.charAt(length)) ? length - 1 : length);
  }
}
