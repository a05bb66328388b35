package coref.replication.audit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class DamagedArchiveTest {
  @Test
  void theRecordsBeforeAndAfterAHoleAreKept() {
    assertThat(without(0)).containsExactly("lost", "{\"n\":2}", "{\"n\":3}", "{\"n\":4}");
    assertThat(without(1)).containsExactly("{\"n\":0}", "lost", "{\"n\":4}");
    assertThat(without(2)).containsExactly("{\"n\":0}", "{\"n\":1}", "{\"n\":2}", "lost");
  }

  /** Five records of nine bytes, in three parts. */
  private static List<String> without(int lost) {
    ByteWriter out = new ByteWriter();
    for (int i = 0; i < 5; i++) {
      out.varint(100 + i).bytes(("{\"n\":" + i + "}").getBytes(UTF_8));
    }
    DamagedArchive archive = new DamagedArchive();
    for (int part = 0; part < 3; part++) {
      if (part != lost) {
        archive.accept(15L * part, Arrays.copyOfRange(out.toBytes(), 15 * part, 15 * part + 15));
      }
    }
    List<String> records = new ArrayList<>();
    long number = 0;
    for (ByteReader in = new ByteReader(archive.repaired(104)); in.hasMore(); ) {
      number = in.varint();
      String text = new String(in.bytes(), UTF_8);
      records.add(text.contains("entries_lost") ? "lost" : text);
    }
    assertThat(number).isEqualTo(104);
    return records;
  }
}
