package coref.cli.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.model.Summary;
import coref.model.mentions.Mention;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The parsers of names, dates and contexts, which can refuse nothing: the mention is in the log by
 * then, and a failure would stop every epoch. An input has a line for each mention, which holds a
 * name, a context and the attributes, separated by "|".
 */
final class FeaturesFuzzTarget implements FuzzTarget {
  private static final List<String> KEYS =
      List.of(
          "birth_date identifier gender address postcode phone email org associates other"
              .split(" "));
  private static final int MAX_MENTIONS = 4;

  @Override
  public List<byte[]> seeds() {
    return Stream.of(
            """
            Dr Maria A. van Okafor-Smith Jr|born on 9/4/1971|9 April 1971|0012-AB|F|5 Penshaw St|LS1 4AP|+44 113 4960000|m@x.example|Acme Ltd|OKAFOR, Sam; 王伟|x
            OKAFOR, Мария|director of Acme Ltd, registered number SC123456|19710409""",
            "ООО «Ромашка» & Co. Ltd|company no 0123456\n(株)田中 محمد 김민준 ราม 3")
        .map(text -> text.getBytes(UTF_8))
        .toList();
  }

  @Override
  public void read(byte[] input) {
    List<String> lines = new String(input, UTF_8).lines().limit(MAX_MENTIONS).toList();
    for (Mention.Type type : Mention.Type.values()) {
      Summary entity = FuzzSeeds.MODEL.empty();
      for (String line : lines) {
        Mention mention = mention(line.split("\\|", -1), type);
        if (!mention.name().isBlank()) {
          entity = joinedExactly(entity, FuzzSeeds.MODEL.summarize(mention));
        }
      }
    }
  }

  private static Mention mention(String[] fields, Mention.Type type) {
    Map<String, String> attrs = new HashMap<>();
    for (int i = 2; i < Math.min(fields.length, 2 + KEYS.size()); i++) {
      attrs.put(KEYS.get(i - 2), fields[i]);
    }
    return new Mention("m", null, type, fields[0], attrs, fields.length > 1 ? fields[1] : null);
  }

  /** Returns the sum as it is after being stored. */
  private static Summary joinedExactly(Summary entity, Summary mention) {
    long expected = entity.size() == 0 ? mention.score() : entity.score() + entity.gain(mention);
    entity.add(mention);
    ByteWriter stored = new ByteWriter();
    entity.writeTo(stored);
    Summary read = FuzzSeeds.MODEL.read(new ByteReader(stored.toBytes()));
    assertThat(read.score()).isEqualTo(entity.score()).isEqualTo(expected);
    assertThat(read.keys()).isEqualTo(entity.keys());
    return read;
  }
}
