package coref.inference.stages.decisions;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.model.Decision;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * One request to make a decision, or to revoke it, as the log holds it.
 *
 * @param apart the mentions that a "different" on an entity sets apart. If the event {@link
 *     #listsMentions}, those of the second side of either kind
 * @param firstSide null unless the event {@link #listsMentions}
 * @param extent null likewise. It tells what those lists cannot: what was erased or revoked since
 */
public record DecisionEvent(
    Decision decision,
    boolean revokes,
    Attribution attribution,
    List<String> apart,
    List<String> firstSide,
    DecisionState.Extent extent) {
  private static final int REVOKES = 1;
  private static final int LISTS_MENTIONS = 2;

  /** The copy for a salvage has no room for more of the ids that are set apart. */
  private static final int MAX_KEPT_BYTES = 16 << 10;

  public DecisionEvent(Decision decision, boolean revokes, Attribution attribution) {
    this(decision, revokes, attribution, List.of());
  }

  public DecisionEvent(
      Decision decision, boolean revokes, Attribution attribution, List<String> apart) {
    this(decision, revokes, attribution, apart, null, null);
  }

  /** The same decision on entities, which binds these mentions whatever the entities hold. */
  public DecisionEvent binding(List<String> first, List<String> second) {
    return new DecisionEvent(
        decision, revokes, attribution, second, first, DecisionState.Extent.NONE);
  }

  /**
   * Whether it has the ids of all the mentions that it binds. Only a restore makes such events,
   * since its replay does not form the entities that the log names.
   */
  public boolean listsMentions() {
    return firstSide != null;
  }

  /**
   * Who asked, and when.
   *
   * @param ticket from 1 on, unique, and higher than that of any request that had been answered
   * @param time milliseconds since 1970, for people to read. It decides nothing
   * @param author empty if none was given, as is {@code note}
   */
  public record Attribution(long ticket, long time, String author, String note) {
    public static final Attribution NONE = new Attribution(0, 0, "", "");

    Attribution withoutNote() {
      return new Attribution(ticket, time, author, "");
    }

    void writeTo(ByteWriter out) {
      out.varint(ticket).signed(time).string(author).string(note);
    }

    static Attribution readFrom(ByteReader in) {
      return new Attribution(in.varint(), in.signed(), in.string(), in.string());
    }
  }

  /** By ticket. A decision's row may be long, so it is written once for all of its events. */
  static Map<Decision, List<DecisionEvent>> byDecision(List<DecisionEvent> events) {
    Map<Decision, List<DecisionEvent>> groups = new LinkedHashMap<>();
    events.stream()
        .sorted(Comparator.comparingLong(event -> event.attribution.ticket))
        .forEach(
            event -> groups.computeIfAbsent(event.decision, it -> new ArrayList<>()).add(event));
    return groups;
  }

  /** The same without its author and note, as it is kept for a salvage. */
  public DecisionEvent withoutText() {
    boolean fits =
        apart.stream().mapToLong(id -> id.getBytes(StandardCharsets.UTF_8).length + 1).sum()
            <= MAX_KEPT_BYTES;
    return new DecisionEvent(
        decision,
        revokes,
        new Attribution(attribution.ticket, attribution.time, "", ""),
        fits ? apart : List.of());
  }

  /**
   * Whether it makes a "different" on an entity, but is a copy that lacks the mentions set apart.
   */
  public boolean isIncomplete() {
    return !revokes
        && decision.isOnEntities()
        && decision.kind() == Decision.Kind.DIFFERENT
        && apart.isEmpty();
  }

  public void writeTo(ByteWriter out) {
    decision.writeTo(out);
    attribution.writeTo(
        out.varint((revokes ? REVOKES : 0) | (listsMentions() ? LISTS_MENTIONS : 0)));
    if (decision.isOnEntities()) {
      writeIds(apart, out);
    }
    if (listsMentions()) {
      writeIds(firstSide, out);
      extent.writeTo(out);
    }
  }

  public static DecisionEvent readFrom(ByteReader in) {
    Decision decision = Decision.readFrom(in);
    int flags = in.count();
    boolean listsMentions = (flags & LISTS_MENTIONS) != 0;
    return new DecisionEvent(
        decision,
        (flags & REVOKES) != 0,
        Attribution.readFrom(in),
        decision.isOnEntities() ? readIds(in) : List.of(),
        listsMentions ? readIds(in) : null,
        listsMentions ? DecisionState.Extent.readFrom(in) : null);
  }

  private static void writeIds(List<String> ids, ByteWriter out) {
    out.varint(ids.size());
    ids.forEach(out::string);
  }

  private static List<String> readIds(ByteReader in) {
    return Stream.generate(in::string).limit(in.count()).toList();
  }
}
