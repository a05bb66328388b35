package coref.inference.stages.decisions;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.stages.decisions.DecisionEvent.Attribution;
import coref.model.Decision;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What has become of a decision.
 *
 * @param made the decision event that made it stand; repeats leave it as it is
 * @param lastMade the highest ticket of a decision event that made it, or 0 if there was only a
 *     revocation
 * @param revoked the revocation with the highest ticket
 * @param inForce whether its mentions carry its constraints
 * @param contradicts some of the decisions that it cannot hold together with
 * @param others the decision events besides {@code made} and {@code revoked}, by ticket. Of the
 *     older ones, only those are kept that have an author or a note of their own
 * @param extent what a decision on entities binds
 * @param waiting whether it is on a pair, and out of force since one of the two is withdrawn
 */
public record DecisionState(
    Decision decision,
    Attribution made,
    long lastMade,
    Attribution revoked,
    boolean inForce,
    List<Decision> contradicts,
    List<DecisionEvent> others,
    Extent extent,
    boolean waiting) {
  /**
   * The mentions that a decision on entities binds, or bound until it was revoked.
   *
   * @param apartSize how many of them it sets apart
   * @param apart the ids of the first of those
   * @param erased whether one was erased or lost. Then no note is kept, since it may describe that
   *     one
   */
  public record Extent(long mentions, long apartSize, List<String> apart, boolean erased) {
    public static final Extent NONE = new Extent(0, 0, List.of(), false);
    public static final int MAX_LISTED = 100;

    void writeTo(ByteWriter out) {
      out.varint(mentions).varint(apartSize).varint(apart.size());
      apart.forEach(out::string);
      out.varint(erased ? 1 : 0);
    }

    static Extent readFrom(ByteReader in) {
      return new Extent(
          in.varint(),
          in.varint(),
          Stream.generate(in::string).limit(in.count()).toList(),
          in.varint() == 1);
    }
  }

  /** So many of the newest events are all kept, for those that arrive out of order. */
  private static final int RECENT_EVENTS = 32;

  private static final String LOST =
      "One of its mentions was lost. Make it again after sending the mention.";

  private static final int IN_FORCE = 1;
  private static final int HAS_OTHERS = 2;
  private static final int WAITING = 4;

  /** One that was made once. */
  public DecisionState(
      Decision decision,
      Attribution made,
      long lastMade,
      Attribution revoked,
      boolean inForce,
      List<Decision> contradicts) {
    this(decision, made, lastMade, revoked, inForce, contradicts, List.of(), Extent.NONE, false);
  }

  public enum Status {
    HELD,
    WAITING,
    CONTRADICTED,
    REVOKED;

    /** The word used in files and in the API. */
    public String label() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  static DecisionState none(Decision decision) {
    return new DecisionState(decision, Attribution.NONE, 0, Attribution.NONE, false, List.of());
  }

  /** The same with these events. If they revoke it or make it anew, its verdict is forgotten. */
  DecisionState after(List<DecisionEvent> arrived) {
    DecisionState after = apply(arrived.stream().map(this::asKept).toList());
    for (DecisionEvent event : arrived) {
      if (event.listsMentions() && !wasMade()) {
        after = after.with(event.extent());
      }
    }
    if (decision.isOnEntities() && !after.isActive() && !after.isOrphaned()) {
      // It binds no mention any more, so no erasure would find its notes.
      after = after.withoutNotes();
    }
    return after.isActive() != isActive() || after.made.ticket() > made.ticket()
        ? after.withOutcome(after.isActive(), List.of())
        : after;
  }

  private DecisionEvent asKept(DecisionEvent event) {
    Attribution attribution = event.attribution();
    return new DecisionEvent(
        decision, event.revokes(), extent.erased ? attribution.withoutNote() : attribution);
  }

  /** The outcome depends on the events' tickets, and not on the order in which they come. */
  private DecisionState apply(List<DecisionEvent> arrived) {
    List<DecisionEvent> events = new ArrayList<>(others);
    events.add(new DecisionEvent(decision, false, made));
    events.add(new DecisionEvent(decision, true, revoked));
    events.removeIf(one -> one.attribution().equals(Attribution.NONE));
    Set<DecisionEvent> known = new HashSet<>(events);
    events.forEach(one -> known.add(one.withoutText()));
    int had = events.size();
    long last = lastMade;
    for (DecisionEvent event : arrived) {
      if (known.add(event)) {
        known.add(event.withoutText());
        events.add(event);
        last = event.revokes() ? last : Math.max(last, event.attribution().ticket());
      }
    }
    if (events.size() == had) {
      return this;
    }
    events.sort(Comparator.comparingLong(one -> one.attribution().ticket()));
    // It has stood since the first making after the last revocation that a making has followed.
    DecisionEvent undone = null;
    DecisionEvent since = null;
    DecisionEvent revocation = null;
    for (DecisionEvent one : events) {
      if (one.revokes()) {
        revocation = one;
        undone = one.attribution().ticket() < last ? one : undone;
      } else if (one.attribution().ticket() > 0 && (since == null || isBefore(since, undone))) {
        since = one;
      }
    }
    events.remove(since);
    events.remove(revocation);
    dropOldRepeats(events, undone);
    return new DecisionState(
        decision,
        since == null ? Attribution.NONE : since.attribution(),
        last,
        revocation == null ? Attribution.NONE : revocation.attribution(),
        inForce,
        contradicts,
        events,
        extent,
        waiting);
  }

  private static boolean isBefore(DecisionEvent one, DecisionEvent other) {
    return other != null && one.attribution().ticket() <= other.attribution().ticket();
  }

  private static void dropOldRepeats(List<DecisionEvent> events, DecisionEvent needed) {
    Set<List<String>> seen = new HashSet<>();
    events
        .subList(0, Math.max(0, events.size() - RECENT_EVENTS))
        .removeIf(
            one -> one.revokes() ? !one.equals(needed) : !seen.add(textOf(one.attribution())));
  }

  private static List<String> textOf(Attribution attribution) {
    return List.of(attribution.author(), attribution.note());
  }

  /** Each other author and note with which it was ever made, the oldest first. */
  public List<Attribution> alsoMade() {
    Set<List<String>> seen = new HashSet<>(Set.of(textOf(made)));
    return others.stream()
        .filter(one -> !one.revokes() && seen.add(textOf(one.attribution())))
        .map(DecisionEvent::attribution)
        .toList();
  }

  /** Events that lead to this state. */
  public List<DecisionEvent> events() {
    List<DecisionEvent> events = new ArrayList<>(others);
    events.add(new DecisionEvent(decision, false, made));
    events.add(new DecisionEvent(decision, true, revoked));
    if (events.stream().noneMatch(one -> one.attribution().ticket() == lastMade)) {
      events.add(
          new DecisionEvent(decision, false, new Attribution(lastMade, made.time(), "", "")));
    }
    events.removeIf(one -> one.attribution().ticket() == 0);
    return events;
  }

  /**
   * Joins two parts of one exported state, in any order and however often. Each has {@link
   * Attribution#NONE} in the places of the {@code others} that it leaves out, or ends before them.
   */
  DecisionState joinedWith(DecisionState part) {
    List<DecisionEvent> all = new ArrayList<>(others);
    for (int i = 0; i < part.others.size(); i++) {
      if (i == all.size()) {
        all.add(part.others.get(i));
      } else if (all.get(i).attribution().equals(Attribution.NONE)) {
        all.set(i, part.others.get(i));
      }
    }
    return new DecisionState(
        decision, made, lastMade, revoked, inForce, contradicts, all, extent, waiting);
  }

  public DecisionState withOutcome(boolean inForce, List<Decision> contradicts) {
    return new DecisionState(
        decision, made, lastMade, revoked, inForce, contradicts, others, extent, false);
  }

  public DecisionState asWaiting() {
    return new DecisionState(
        decision, made, lastMade, revoked, false, List.of(), others, extent, true);
  }

  public DecisionState with(Extent extent) {
    return new DecisionState(
        decision, made, lastMade, revoked, inForce, contradicts, others, extent, waiting);
  }

  /** A decision on entities goes on without a mention that is erased or lost, but keeps no note. */
  public DecisionState afterErasure() {
    return withoutNotes().with(new Extent(extent.mentions, extent.apartSize, extent.apart, true));
  }

  private DecisionState withoutNotes() {
    return new DecisionState(
        decision,
        made.withoutNote(),
        lastMade,
        revoked.withoutNote(),
        inForce,
        contradicts,
        others.stream()
            .map(one -> new DecisionEvent(decision, one.revokes(), one.attribution().withoutNote()))
            .toList(),
        extent,
        waiting);
  }

  /** Whether anybody has made it. A revocation can overtake the decision event that did. */
  public boolean wasMade() {
    return lastMade > 0;
  }

  /** Whether it was made, and not revoked since. */
  public boolean isActive() {
    return lastMade > revoked.ticket();
  }

  /** Revoked by coref, since a mention is lost. That cannot be erased, so no note on it stays. */
  public DecisionState orphaned() {
    Attribution attribution = new Attribution(lastMade, made.time(), "coref", LOST);
    return withoutText()
        .apply(List.of(new DecisionEvent(decision, true, attribution)))
        .withOutcome(false, List.of());
  }

  /** Whether coref has revoked it, for a lost mention. Only that repeats a decision's ticket. */
  public boolean isOrphaned() {
    return wasMade() && lastMade == revoked.ticket();
  }

  public Status status() {
    if (!isActive()) {
      return Status.REVOKED;
    }
    if (waiting) {
      return Status.WAITING;
    }
    return inForce && contradicts.isEmpty() ? Status.HELD : Status.CONTRADICTED;
  }

  /** The same standing and tickets, with nothing that anybody wrote. */
  public DecisionState withoutText() {
    return new DecisionState(
        decision,
        new DecisionEvent(decision, false, made).withoutText().attribution(),
        lastMade,
        new DecisionEvent(decision, true, revoked).withoutText().attribution(),
        inForce,
        contradicts,
        others.stream().map(DecisionEvent::withoutText).toList(),
        extent,
        waiting);
  }

  public byte[] toRow() {
    ByteWriter out = new ByteWriter();
    decision.writeTo(out);
    made.writeTo(out);
    revoked.writeTo(out.varint(lastMade));
    out.varint(
        (inForce ? IN_FORCE : 0) | (waiting ? WAITING : 0) | (others.isEmpty() ? 0 : HAS_OTHERS));
    if (!others.isEmpty()) {
      out.varint(others.size());
      others.forEach(one -> one.attribution().writeTo(out.varint(one.revokes() ? 1 : 0)));
    }
    if (decision.isOnEntities()) {
      extent.writeTo(out);
    }
    contradicts.forEach(other -> other.writeTo(out));
    return out.toBytes();
  }

  public static DecisionState fromRow(byte[] row) {
    ByteReader in = new ByteReader(row);
    Decision decision = Decision.readFrom(in);
    Attribution made = Attribution.readFrom(in);
    long lastMade = in.varint();
    Attribution revoked = Attribution.readFrom(in);
    int flags = in.count();
    List<DecisionEvent> others = new ArrayList<>(0);
    for (int left = (flags & HAS_OTHERS) == 0 ? 0 : in.count(); left > 0; left--) {
      others.add(new DecisionEvent(decision, in.varint() == 1, Attribution.readFrom(in)));
    }
    Extent extent = decision.isOnEntities() ? Extent.readFrom(in) : Extent.NONE;
    List<Decision> contradicts = new ArrayList<>(0);
    while (in.hasMore()) {
      contradicts.add(Decision.readFrom(in));
    }
    return new DecisionState(
        decision,
        made,
        lastMade,
        revoked,
        (flags & IN_FORCE) != 0,
        contradicts,
        others,
        extent,
        (flags & WAITING) != 0);
  }
}
