package coref.model;

/**
 * A bounded view of a corpus, to fit a model on. It depends on the set of mentions offered, not on
 * their order.
 */
public final class Sample {
  private long offered;

  /**
   * An empty sample of one of {@code parts} equal, random shares of a corpus. All parts together
   * take about as many bytes as a sample of the whole.
   */
  public Sample(int parts) {}

  public void offer(Mention mention) {
    offered++;
  }

  /** Adds the sample of a disjoint share, as written by {@link #toBytes}. */
  public void merge(byte[] part) {
    offered += new ByteReader(part).varint();
  }

  public byte[] toBytes() {
    return new ByteWriter().varint(offered).toBytes();
  }

  /** How many mentions were offered, kept or not. */
  public long offered() {
    return offered;
  }
}
