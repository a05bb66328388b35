package coref.store.snapshot;

import com.fasterxml.jackson.databind.ObjectMapper;
import coref.inference.schema.ResolutionState;
import coref.model.comparison.FixedPoint;
import java.io.IOException;

/**
 * How far the idle search has come. The distributor stores this beside the epoch pointer, since a
 * slice that gains too little publishes nothing. Losing it only costs repeating a pass.
 *
 * @param pass how many skips the corpus have begun
 * @param slice how many slices of the last one are done
 * @param slices how many it has
 * @param mentions how many there were when it began
 * @param model the version of the model then
 * @param passGain what it has added to the published score
 * @param gain the same for all passes
 * @param epochs how many epochs they have published
 */
public record IdleSearchProgress(
    long pass,
    int slice,
    int slices,
    long mentions,
    String model,
    long passGain,
    long gain,
    long epochs) {
  public static final IdleSearchProgress NONE = new IdleSearchProgress(0, 0, 0, 0, null, 0, 0, 0);

  /**
   * What a slice has to gain for each mention of its share. Not a share of the score, since one
   * analyst's decision outweighs a million mentions there.
   */
  private static final double MIN_GAIN_PER_MENTION = 0.001 * FixedPoint.NAT;

  /** And at least this, which takes some fifty moves. */
  private static final long MIN_GAIN = 200L * FixedPoint.NAT;

  /** Growth by this share calls for another pass. */
  private static final double NOTABLE_GROWTH = 0.01;

  private static final ObjectMapper JSON = new ObjectMapper();

  public boolean hasSlicesLeft() {
    return slice < slices;
  }

  /** With the fraction of the pass under way. */
  public double passesDone() {
    return hasSlicesLeft() ? pass - 1 + (double) slice / slices : pass;
  }

  /** Whether there is a slice to search in this resolution. */
  public boolean hasWork(ResolutionState now) {
    return now.model() != null
        && (hasSlicesLeft()
            || passGain > 0
            || now.mentions() > (1 + NOTABLE_GROWTH) * mentions
            || !now.model().version().equals(model));
  }

  /** What the next slice has to gain to be worth a snapshot. */
  public long minGain() {
    return Math.max(MIN_GAIN, (long) (MIN_GAIN_PER_MENTION * mentions / slices));
  }

  public IdleSearchProgress nextPass(int slices, ResolutionState now) {
    return new IdleSearchProgress(
        pass + 1, 0, slices, now.mentions(), now.model().version(), 0, gain, epochs);
  }

  /** After a slice that published this gain, or nothing if it is 0. */
  public IdleSearchProgress nextSlice(long gained) {
    long published = epochs + Long.signum(gained);
    return new IdleSearchProgress(
        pass, slice + 1, slices, mentions, model, passGain + gained, gain + gained, published);
  }

  /** The same pass, from its first slice. */
  public IdleSearchProgress restarted() {
    return new IdleSearchProgress(pass, 0, slices, mentions, model, passGain, gain, epochs);
  }

  /** The same place in the pass, with slices of half the size. */
  public IdleSearchProgress halved() {
    return new IdleSearchProgress(
        pass, 2 * slice, 2 * slices, mentions, model, passGain, gain, epochs);
  }

  public byte[] toBytes() throws IOException {
    return JSON.writeValueAsBytes(this);
  }

  /** Bytes that this version cannot read count as no progress. */
  public static IdleSearchProgress fromBytes(byte[] bytes) {
    try {
      return JSON.readValue(bytes, IdleSearchProgress.class);
    } catch (IOException e) {
      return NONE;
    }
  }
}
