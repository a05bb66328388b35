package coref.cli.fuzz;

import coref.batch.formats.TableFormat;
import coref.batch.tables.ParquetOutput;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Map;

final class ParquetFuzzTarget implements FuzzTarget {
  @Override
  public List<byte[]> seeds() throws IOException {
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    try (ParquetOutput table = ParquetOutput.ofMentions(file, Map.of())) {
      FuzzSeeds.MENTIONS.forEach(mention -> table.add(mention, "e"));
    }
    return List.of(file.toByteArray());
  }

  @Override
  public void read(byte[] input) throws IOException {
    TableFixtures.read(input, TableFormat.PARQUET);
  }
}
