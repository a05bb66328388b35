package coref.batch.registers;

import static coref.batch.registers.BodsStatement.text;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import coref.model.mentions.Relation;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;

/**
 * One statement of what interests a party has in a subject.
 *
 * @param party for one that is not disclosed, an id that no mention has
 * @param date empty if it has none
 */
record BodsRelationship(
    String party, String subject, String date, boolean isClosed, List<Interest> interests) {
  record Interest(String type, Relation.Terms terms) {
    /** Empty if it has none. */
    String start() {
      return Objects.requireNonNullElse(terms.start(), "");
    }

    boolean hasShareOf(Interest other) {
      return Objects.equals(terms.share(), other.terms.share())
          && Objects.equals(terms.minShare(), other.terms.minShare())
          && Objects.equals(terms.maxShare(), other.terms.maxShare());
    }

    Interest startingOn(String start) {
      return start == null || (terms.end() != null && terms.end().compareTo(start) < 0)
          ? this
          : new Interest(
              type,
              new Relation.Terms(
                  terms.share(),
                  terms.minShare(),
                  terms.maxShare(),
                  start,
                  terms.end(),
                  terms.role()));
    }
  }

  static BodsRelationship of(BodsStatement statement) {
    List<JsonNode> interests = statement.details().path("interests").valueStream().toList();
    String party = statement.end("interestedParty");
    return new BodsRelationship(
        party.isEmpty() ? "undisclosed:" + statement.id() : party,
        statement.end("subject"),
        statement.date(),
        statement.isClosed(),
        (interests.isEmpty() && !statement.isClosed()
                ? List.<JsonNode>of(MissingNode.getInstance())
                : interests)
            .stream().map(BodsRelationship::interest).toList());
  }

  private static Interest interest(JsonNode json) {
    JsonNode share = json.path("share");
    String level = text(json, "directOrIndirect") + text(json, "interestLevel");
    Relation.Terms terms =
        new StatedTerms()
            .role(text(json, "type"))
            .role(level.equals("indirect") ? level : "")
            .share(text(share, "exact"))
            .shareBetween(
                bound(share, "minimum", "exclusiveMinimum"),
                bound(share, "maximum", "exclusiveMaximum"))
            .start(text(json, "startDate"))
            .end(text(json, "endDate"))
            .build();
    return new Interest(text(json, "type").replace("-", "").toLowerCase(Locale.ROOT), terms);
  }

  /** Before version 0.4 the second field was a flag beside the first. */
  private static String bound(JsonNode share, String inclusive, String exclusive) {
    return text(share, share.has(inclusive) ? inclusive : exclusive);
  }

  /** Of the same type: the one with the same start, or else the one that starts last. */
  private Optional<Interest> counterpartOf(Interest other) {
    return interests.stream()
        .filter(it -> it.type.equals(other.type))
        .max(
            Comparator.comparing((Interest it) -> it.start().equals(other.start()))
                .thenComparing(Interest::start));
  }

  /**
   * This statement as the successor of another. Registers report a sale as another share with the
   * old start, so such a share begins on the statement's date.
   */
  BodsRelationship after(BodsRelationship earlier) {
    if (!party.equals(earlier.party) || date.compareTo(earlier.date) <= 0) {
      return this;
    }
    List<Interest> dated = new ArrayList<>();
    for (Interest own : interests) {
      dated.add(
          earlier
              .counterpartOf(own)
              .filter(old -> old.terms.end() == null && own.start().compareTo(old.start()) <= 0)
              .map(old -> own.startingOn(own.hasShareOf(old) ? old.terms.start() : date))
              .orElse(own));
    }
    return new BodsRelationship(party, subject, date, isClosed, dated);
  }

  /** Adds its interests. {@code next} is the statement that replaces it, or null. */
  void addTo(RegisterRelations relations, BodsRelationship next) {
    for (Interest interest : interests) {
      (next == null
              ? Optional.of(isClosed ? until(date, interest.terms) : interest.terms)
              : next.termsOfEarlier(this, interest))
          .ifPresent(
              terms ->
                  relations.add(
                      subject,
                      new Relation(party, /* outgoing= */ false, kindOf(interest.type), terms)));
    }
  }

  /**
   * An interest of a replaced statement lasts until one of this statement takes its place, or else
   * until the date of this statement. It is empty if this statement only repeats or corrects it.
   */
  private Optional<Relation.Terms> termsOfEarlier(BodsRelationship earlier, Interest old) {
    Optional<Interest> same = counterpartOf(old);
    String start = same.map(it -> it.terms.start()).orElse("");
    if (!start.isEmpty() && (old.terms.start() == null || old.terms.start().compareTo(start) < 0)) {
      return Optional.of(until(dayBefore(start), old.terms));
    }
    boolean isRestated = same.isPresent() && party.equals(earlier.party);
    return isRestated || date.isEmpty() ? Optional.empty() : Optional.of(until(date, old.terms));
  }

  /** A month or a year stays as it is, since the change may have been on any of its days. */
  private static String dayBefore(String date) {
    return date.length() < "yyyy-mm-dd".length()
        ? date
        : LocalDate.parse(date).minusDays(1).toString();
  }

  private static Relation.Terms until(String end, Relation.Terms it) {
    if (it.end() != null || end.isEmpty()) {
      return it;
    }
    String last = it.start() != null && it.start().compareTo(end) > 0 ? it.start() : end;
    return new Relation.Terms(
        it.share(), it.minShare(), it.maxShare(), it.start(), last, it.role());
  }

  private static String kindOf(String type) {
    if (type.equals("shareholding")) {
      return Relation.OWNS;
    }
    if (type.matches("board.*|seniormanagingofficial")) {
      return Relation.DIRECTS;
    }
    return type.matches("votingrights|appointmentofboard|.*control.*") ? "controls" : "interest_in";
  }
}
