package coref.cli.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;

import coref.batch.formats.TableFormat;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.zip.GZIPOutputStream;

final class CsvFuzzTarget implements FuzzTarget {
  @Override
  public List<byte[]> seeds() throws IOException {
    byte[] plain =
        "\uFEFFID,type,Name,revision,Birth Date\r\n1,person,\"Lee, \"\"Ann\"\"\n\",2,1971\n"
            .getBytes(UTF_8);
    ByteArrayOutputStream zipped = new ByteArrayOutputStream();
    try (GZIPOutputStream out = new GZIPOutputStream(zipped)) {
      out.write(plain);
    }
    return List.of(plain, zipped.toByteArray());
  }

  @Override
  public void read(byte[] input) throws IOException {
    TableFixtures.read(input, TableFormat.CSV);
  }
}
