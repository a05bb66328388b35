package coref.model;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.model.features.ParsedName;
import coref.model.mentions.Mention;
import java.util.List;
import java.util.stream.Stream;

/**
 * A {@link TrainingSample} for each of a corpus's {@linkplain SourceClassifier sources}, so that a
 * small source is fitted on as much as it would be alone.
 */
public record TrainingSampleBySource(SourceClassifier sources, List<TrainingSample> samples) {
  /** That leaves a thirtieth, which still holds a whole surname block. */
  private static final int MAX_SHRINKS = 12;

  /** Empty samples of one of this many shares of a corpus. */
  public TrainingSampleBySource(SourceClassifier sources, int parts) {
    this(sources, Stream.generate(() -> new TrainingSample(parts)).limit(sources.count()).toList());
  }

  /** Offers a mention in its binary form, with its {@linkplain Mention#readHead head} and name. */
  public void offer(byte[] mention, Mention head, ParsedName name) {
    int source = samples.size() == 1 ? 0 : sources.of(Mention.readFrom(new ByteReader(mention)));
    samples.get(source).offer(mention, head, name);
  }

  /** Adds the samples of a disjoint share, as written by {@link #toBytes}. */
  public void merge(byte[] part) {
    ByteReader in = new ByteReader(part);
    samples.forEach(sample -> sample.merge(in.bytes()));
  }

  /** Shrinks the samples until a fit, which takes one at a time, needs no more than this memory. */
  public void shrinkToFit(long bytes) {
    for (int shrinks = 0; shrinks < MAX_SHRINKS && bytesToFit() > bytes; shrinks++) {
      samples.forEach(TrainingSample::shrink);
    }
  }

  private long bytesToFit() {
    return 2 * samples.stream().mapToLong(TrainingSample::bytes).sum()
        + samples.stream().mapToLong(TrainingSample::bytesToFit).max().orElseThrow();
  }

  public byte[] toBytes() {
    ByteWriter out = new ByteWriter();
    samples.forEach(sample -> out.bytes(sample.toBytes()));
    return out.toBytes();
  }
}
