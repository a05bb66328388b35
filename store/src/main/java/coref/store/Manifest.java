package coref.store;

import com.fasterxml.jackson.databind.ObjectMapper;
import coref.inference.rows.Resolution;
import coref.inference.stage.Sharding;
import java.io.IOException;
import java.io.Serializable;
import java.io.UncheckedIOException;
import java.util.Collections;
import java.util.List;

/**
 * One snapshot: the cut that it covers and the segments that hold it.
 *
 * @param publishedAt milliseconds since 1970, for people to read. It decides nothing
 * @param segments for each shard, oldest first
 * @param report how the epoch went, for operators and benchmarks
 */
public record Manifest(
    long epoch,
    long publishedAt,
    Cut cut,
    Resolution resolution,
    List<List<Segment>> segments,
    EpochReport report)
    implements Serializable {

  private static final ObjectMapper JSON = new ObjectMapper();

  /** Epoch 0. */
  public static Manifest empty(int shards, long now) {
    List<List<Segment>> none = Collections.nCopies(shards, List.of());
    return new Manifest(0, now, Cut.EMPTY, Resolution.EMPTY, none, EpochReport.NONE);
  }

  public Sharding sharding() {
    return new Sharding(segments.size());
  }

  public byte[] toBytes() {
    try {
      return JSON.writeValueAsBytes(this);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static Manifest fromBytes(byte[] bytes) throws IOException {
    return JSON.readValue(bytes, Manifest.class);
  }
}
