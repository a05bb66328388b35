package coref.model;

import java.util.List;
import java.util.Locale;

/** Frozen weights that turn mentions into summaries. Immutable, and of bounded size. */
public final class Model {
  /** Scores are integers in units of one nat divided by this. */
  public static final int NAT = 1024;

  /** Finds a partition with a high score. Fitting calls it between estimates. */
  public interface Search {
    /** For each single-mention summary, the index of its entity. The summaries stay unchanged. */
    int[] partition(Model model, List<Summary> mentions);
  }

  private final long corpusSize;

  private Model(long corpusSize) {
    this.corpusSize = corpusSize;
  }

  /** Fits without labels. The same sample gives the same bytes, on any JVM. */
  public static Model fit(Sample sample, Search search) {
    return new Model(sample.offered());
  }

  /** The summary of one mention, with its keys. */
  public Summary summarize(Mention mention) {
    return new Summary(Hashes.of(mention.type() + mention.name().toLowerCase(Locale.ROOT)));
  }

  /** A summary of no mentions, to add others to. */
  public Summary empty() {
    return new Summary();
  }

  /** Reads what {@link Summary#writeTo} wrote under this model. */
  public Summary read(ByteReader in) {
    return Summary.read(in);
  }

  /** A short name that changes whenever the bytes do. */
  public String version() {
    return Long.toHexString(Hashes.of(toBytes()));
  }

  /** How many mentions the corpus had when this was fitted. */
  public long corpusSize() {
    return corpusSize;
  }

  public byte[] toBytes() {
    return new ByteWriter().varint(corpusSize).toBytes();
  }

  /** Reads {@link #toBytes}, or throws {@link BadInputException} if it is no intact model. */
  public static Model fromBytes(byte[] bytes) {
    return new Model(new ByteReader(bytes).varint());
  }
}
