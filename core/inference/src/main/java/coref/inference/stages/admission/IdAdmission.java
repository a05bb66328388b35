package coref.inference.stages.admission;

import static java.util.stream.Collectors.partitioningBy;

import coref.inference.schema.Presence;
import coref.inference.schema.Presence.Cover;
import coref.inference.schema.Withdrawal;
import coref.model.mentions.Mention;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * Applies sends and withdrawals to an id that is not erased, by the table in docs/architecture.md.
 * It files the bodies that lose. Its caller stores the best one, and the covers.
 */
public final class IdAdmission {
  private final UnresolvedBodies losers;
  private RankedBody best;
  private Presence presence;
  private boolean isRevised;

  /** The lowest {@link Mention#afterTicket} of the highest revision, which a retry cannot raise. */
  private long afterTicket;

  /**
   * @param best the id's best body so far, whether it is served or withheld; or null
   */
  public IdAdmission(UnresolvedBodies losers, RankedBody best, Withdrawal withdrawal) {
    this.losers = losers;
    this.best = best;
    this.presence = withdrawal.presenceWith(best == null ? null : best.mention());
    this.afterTicket = best == null ? 0 : best.mention().afterTicket();
  }

  /**
   * Takes the commands of one epoch in the order of their numbers. Only a withdrawal changes how a
   * body is ranked, so all bodies between two of them are ranked together.
   *
   * <p>A send without a number may have followed the one that brings the id back, and must not be
   * replaced in silence. So it is taken after the numbered sends that began before it came.
   */
  void apply(List<RankedBody> bodies, List<Cover> withdrawals) {
    NavigableMap<Long, List<RankedBody>> bodiesUpTo = new TreeMap<>();
    NavigableMap<Long, List<Cover>> withdrawalsAt = new TreeMap<>();
    withdrawals.forEach(
        cover -> withdrawalsAt.computeIfAbsent(cover.number(), it -> new ArrayList<>()).add(cover));
    withdrawalsAt.keySet().forEach(number -> bodiesUpTo.put(number, new ArrayList<>()));
    presence.covers().forEach(cover -> bodiesUpTo.put(cover.number(), new ArrayList<>()));
    bodiesUpTo.put(Mention.LAST_TICKET, new ArrayList<>());
    ToLongFunction<RankedBody> place = placesOf(bodies, withdrawals);
    bodies.forEach(body -> bodiesUpTo.ceilingEntry(place.applyAsLong(body)).getValue().add(body));
    bodiesUpTo.forEach(
        (number, step) -> {
          step.sort(RankedBody.ADMISSION_ORDER);
          boolean isWithheld = best != null && isOut();
          Map<Boolean, List<RankedBody>> follows =
              step.stream()
                  .collect(
                      partitioningBy(
                          body -> isWithheld && numberOf(body) < place.applyAsLong(body)));
          Stream.of(false, true).map(follows::get).filter(it -> !it.isEmpty()).forEach(this::send);
          withdrawalsAt.getOrDefault(number, List.of()).forEach(this::withdraw);
        });
  }

  /** Gives a body's own number, or else that of the last send which it is taken to follow, or 0. */
  private ToLongFunction<RankedBody> placesOf(List<RankedBody> bodies, List<Cover> withdrawals) {
    NavigableSet<Long> numbers = new TreeSet<>(List.of(0L));
    bodies.forEach(body -> numbers.add(numberOf(body)));
    // A note may be too low. With only sends, no body can have come before the withdrawal.
    long allFollow = withdrawals.isEmpty() && best != null && isOut() ? numbers.last() : 0;
    return body ->
        numberOf(body) > 0
            ? numberOf(body)
            : Math.max(
                allFollow, withdrawals.isEmpty() ? 0 : numbers.floor(body.mention().afterTicket()));
  }

  private static long numberOf(RankedBody body) {
    return Presence.numberOf(body.mention());
  }

  public void withdraw(Cover cover) {
    presence = presence.afterWithdrawal(cover);
  }

  /**
   * @param bodies in {@link RankedBody#ADMISSION_ORDER}, and between the same two withdrawals
   */
  public void send(List<RankedBody> bodies) {
    boolean replaces = replacesWithheld(bodies.get(0));
    if (replaces || (best != null && best.rank() == 0)) {
      bodies.stream().filter(this::isSentAnew).forEach(losers::dropReplaced);
    }
    BodyRanking ranking =
        replaces ? rankInsteadOf(best, bodies) : new BodyRanking(losers, best, bodies);
    if (best == null || best.revision() < ranking.winner().revision()) {
      afterTicket = Long.MAX_VALUE;
    }
    best = ranking.winner();
    isRevised |= replaces || ranking.isRevised();
    for (RankedBody body : bodies) {
      presence = presence.afterSend(Presence.numberOf(body.mention()));
      if (body.revision() == best.revision()) {
        afterTicket = Math.min(afterTicket, body.mention().afterTicket());
      }
    }
  }

  /** Such a body is no late retry, even if it was replaced once. So it wins, or is a conflict. */
  private boolean isSentAnew(RankedBody body) {
    return body.rank() == 0
        && body.revision() == best.revision()
        && Presence.numberOf(body.mention()) > presence.sent();
  }

  private BodyRanking rankInsteadOf(RankedBody withheld, List<RankedBody> bodies) {
    if (bodies.stream().noneMatch(withheld::repeats)) {
      losers.keepReplaced(withheld);
    }
    BodyRanking ranking =
        new BodyRanking(losers, null, bodies.stream().map(it -> it.inFilingOf(withheld)).toList());
    losers.dropConflict(ranking.winner());
    return ranking;
  }

  private boolean replacesWithheld(RankedBody sent) {
    return best != null
        && sent.revision() == best.revision()
        && isOut()
        && !presence.afterSend(Presence.numberOf(sent.mention())).isOut(sent.revision())
        && !sent.repeats(best);
  }

  /** An id without a body is not served either. */
  boolean isOut() {
    return best == null || presence.isOut(best.revision());
  }

  /** As it is to be stored. Null if the id has no body. */
  public Mention best() {
    return best == null ? null : presence.stamp(best.mention()).withAfterTicket(afterTicket);
  }

  List<Cover> covers() {
    return presence.covers();
  }

  /** Whether the best body has to be resolved again. */
  boolean isRevised() {
    return isRevised;
  }
}
