package coref.cli.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import coref.common.BadInputException;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.model.mentions.LineReader;
import coref.model.mentions.Mention;
import coref.model.mentions.MentionJson;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.List;

/** A mention that is accepted can be stored and exported, and is the same afterwards. */
final class NdjsonFuzzTarget implements FuzzTarget {
  @Override
  public List<byte[]> seeds() {
    return FuzzSeeds.MENTIONS.stream().map(MentionJson::toBytes).toList();
  }

  @Override
  public void read(byte[] input) throws IOException {
    LineReader lines = new LineReader(new ByteArrayInputStream(input));
    while (lines.next()) {
      Mention mention;
      try {
        mention = lines.mention();
      } catch (BadInputException refused) {
        continue;
      }
      ByteWriter stored = new ByteWriter();
      mention.writeTo(stored);
      assertThat(Mention.readFrom(new ByteReader(stored.toBytes()))).isEqualTo(mention);
      byte[] exported = MentionJson.toBytes(mention);
      assertThat(MentionJson.parse(exported, 0, exported.length)).isEqualTo(mention);
    }
  }
}
