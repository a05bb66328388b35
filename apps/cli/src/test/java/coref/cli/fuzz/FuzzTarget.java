package coref.cli.fuzz;

import java.io.IOException;
import java.util.List;
import java.util.Map;

/** Something that reads bytes which we do not control. */
interface FuzzTarget {
  /** By the names that {@code apps/cli/fuzz} takes. */
  Map<String, FuzzTarget> ALL =
      Map.of(
          "ndjson", new NdjsonFuzzTarget(),
          "features", new FeaturesFuzzTarget(),
          "csv", new CsvFuzzTarget(),
          "parquet", new ParquetFuzzTarget(),
          "cursor", new CursorFuzzTarget(),
          "model", new ModelFuzzTarget(),
          "segment", new ForgedSegmentFuzzTarget(),
          "damage", new DamagedSegmentFuzzTarget());

  /** Good inputs to start from. They are made anew, so they follow the formats. */
  List<byte[]> seeds() throws IOException;

  /** Returns if the input is understood rightly, or refused with a message for the user. */
  void read(byte[] input) throws IOException;
}
