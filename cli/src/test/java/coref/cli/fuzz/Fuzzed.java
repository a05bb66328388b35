package coref.cli.fuzz;

import java.io.IOException;
import java.util.List;
import java.util.Map;

/** Something that reads bytes which we do not control. */
interface Fuzzed {
  /** By the names that {@code cli/fuzz} takes. */
  Map<String, Fuzzed> ALL =
      Map.of(
          "ndjson", new Ndjson(),
          "features", new Features(),
          "csv", new Csv(),
          "parquet", new Parquet(),
          "cursor", new Cursors(),
          "model", new SavedModel(),
          "segment", new ForgedSegment(),
          "damage", new DamagedSegment());

  /** Good inputs to start from. They are made anew, so they follow the formats. */
  List<byte[]> seeds() throws IOException;

  /** Returns if the input is understood rightly, or refused with a message for the user. */
  void read(byte[] input) throws IOException;
}
