package coref.inference.stages.decisions;

import coref.inference.stages.decisions.DecisionEvent.Attribution;
import coref.model.Decision;
import coref.model.codec.ByteReader;
import coref.model.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/**
 * What has become of a decision.
 *
 * @param made the decision event that made it stand; repeats leave it as it is
 * @param lastMade the highest ticket of a decision event that made it, or 0 if there was only a
 *     revocation
 * @param revoked the revocation with the highest ticket
 * @param inForce whether its mentions carry its constraints
 * @param contradicts some of the decisions that it cannot hold together with
 */
public record DecisionState(
    Decision decision,
    Attribution made,
    long lastMade,
    Attribution revoked,
    boolean inForce,
    List<Decision> contradicts) {

  public enum Status {
    HELD,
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

  /** The highest ticket holds, in whatever order the decision events come. */
  DecisionState apply(DecisionEvent event) {
    Attribution signed = event.attribution();
    if (signed.ticket() <= (event.revokes() ? revoked.ticket() : lastMade)) {
      return this;
    }
    return event.revokes()
        ? new DecisionState(decision, made, lastMade, signed, inForce, contradicts)
        : new DecisionState(
            decision, isActive() ? made : signed, signed.ticket(), revoked, inForce, contradicts);
  }

  DecisionState withOutcome(boolean inForce, List<Decision> contradicts) {
    return new DecisionState(decision, made, lastMade, revoked, inForce, contradicts);
  }

  /** Whether anybody has made it. A revocation can overtake the decision event that did. */
  public boolean wasMade() {
    return lastMade > 0;
  }

  /** Whether it was made, and not revoked since. */
  public boolean isActive() {
    return lastMade > revoked.ticket();
  }

  public Status status() {
    if (!isActive()) {
      return Status.REVOKED;
    }
    return inForce && contradicts.isEmpty() ? Status.HELD : Status.CONTRADICTED;
  }

  public byte[] toRow() {
    ByteWriter out = new ByteWriter();
    decision.writeTo(out);
    made.writeTo(out);
    revoked.writeTo(out.varint(lastMade));
    out.varint(inForce ? 1 : 0);
    contradicts.forEach(other -> other.writeTo(out));
    return out.toBytes();
  }

  public static DecisionState fromRow(byte[] row) {
    ByteReader in = new ByteReader(row);
    DecisionState state =
        new DecisionState(
            Decision.readFrom(in),
            Attribution.readFrom(in),
            in.varint(),
            Attribution.readFrom(in),
            in.varint() == 1,
            new ArrayList<>(0));
    while (in.hasMore()) {
      state.contradicts.add(Decision.readFrom(in));
    }
    return state;
  }
}
