package coref.store;

import com.fasterxml.jackson.databind.ObjectMapper;
import coref.model.Model;
import java.io.IOException;

/**
 * How far the idle search has come. The distributor stores this beside the epoch pointer, since a
 * slice that gains too little publishes nothing. Losing it only costs repeating a pass.
 *
 * @param pass how many passes over the corpus have begun
 * @param slice how many slices of the last one are done
 * @param slices how many it has
 * @param baseScore the score when it began
 * @param passGain what it has added to the published score
 * @param gain the same for all passes
 * @param epochs how many epochs they have published
 */
public record IdleProgress(
    long pass, int slice, int slices, long baseScore, long passGain, long gain, long epochs) {
  public static final IdleProgress NONE = new IdleProgress(0, 0, 0, 0, 0, 0, 0);

  /** A slice is published if it gains this share of its part of the score. */
  private static final double MIN_GAIN_SHARE = 5e-5;

  /** And at least this, which takes some fifty moves. */
  private static final long MIN_GAIN = 200L * Model.NAT;

  /** Ingest, revisions and refits all change the score. By this share, they call for a pass. */
  private static final double NOTABLE_CHANGE = 0.01;

  private static final ObjectMapper JSON = new ObjectMapper();

  public boolean hasSlicesLeft() {
    return slice < slices;
  }

  /** With the fraction of the pass under way. */
  public double passesDone() {
    return hasSlicesLeft() ? pass - 1 + (double) slice / slices : pass;
  }

  /** Whether there is a slice to search, in a snapshot of this score. */
  public boolean hasWork(long score) {
    return hasSlicesLeft()
        || passGain > 0
        || Math.abs(score - baseScore) > NOTABLE_CHANGE * Math.abs(baseScore);
  }

  /** What the next slice has to gain to be worth a snapshot. */
  public long minGain() {
    return Math.max(MIN_GAIN, (long) (MIN_GAIN_SHARE * baseScore / slices));
  }

  public IdleProgress nextPass(int slices, long score) {
    return new IdleProgress(pass + 1, 0, slices, score, 0, gain, epochs);
  }

  /** After a slice that published this gain, or nothing if it is 0. */
  public IdleProgress nextSlice(long gained) {
    long published = epochs + Long.signum(gained);
    return new IdleProgress(
        pass, slice + 1, slices, baseScore, passGain + gained, gain + gained, published);
  }

  /** The same place in the pass, with slices of half the size. */
  public IdleProgress halved() {
    return new IdleProgress(pass, 2 * slice, 2 * slices, baseScore, passGain, gain, epochs);
  }

  public byte[] toBytes() throws IOException {
    return JSON.writeValueAsBytes(this);
  }

  /** Bytes that this version cannot read count as no progress. */
  public static IdleProgress fromBytes(byte[] bytes) {
    try {
      return JSON.readValue(bytes, IdleProgress.class);
    } catch (IOException e) {
      return NONE;
    }
  }
}
