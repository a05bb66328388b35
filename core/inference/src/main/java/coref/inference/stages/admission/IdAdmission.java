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
import java.util.TreeMap;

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
   * <p>If the id is out and only sends have come, those without a number are taken last. One may
   * have followed the send that brings the id back, and must not be replaced in silence.
   */
  void apply(List<RankedBody> bodies, List<Cover> withdrawals) {
    if (best != null && isOut() && withdrawals.isEmpty()) {
      Map<Boolean, List<RankedBody>> byNumber =
          bodies.stream().collect(partitioningBy(body -> Presence.numberOf(body.mention()) > 0));
      applyInOrder(byNumber.get(true), withdrawals);
      applyInOrder(byNumber.get(false), withdrawals);
    } else {
      applyInOrder(bodies, withdrawals);
    }
  }

  private void applyInOrder(List<RankedBody> bodies, List<Cover> withdrawals) {
    NavigableMap<Long, List<RankedBody>> bodiesUpTo = new TreeMap<>();
    NavigableMap<Long, List<Cover>> withdrawalsAt = new TreeMap<>();
    withdrawals.forEach(
        cover -> withdrawalsAt.computeIfAbsent(cover.number(), it -> new ArrayList<>()).add(cover));
    withdrawalsAt.keySet().forEach(number -> bodiesUpTo.put(number, new ArrayList<>()));
    presence.covers().forEach(cover -> bodiesUpTo.put(cover.number(), new ArrayList<>()));
    bodiesUpTo.put(Mention.LAST_TICKET, new ArrayList<>());
    bodies.forEach(
        body -> bodiesUpTo.ceilingEntry(Presence.numberOf(body.mention())).getValue().add(body));
    bodiesUpTo.forEach(
        (number, step) -> {
          if (!step.isEmpty()) {
            step.sort(RankedBody.ADMISSION_ORDER);
            send(step);
          }
          withdrawalsAt.getOrDefault(number, List.of()).forEach(this::withdraw);
        });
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
