package coref.model.tuning;

import coref.common.BadInputException;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.dataflow.codec.Hashes;
import coref.model.mentions.Mention;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;

/**
 * Whether two sets of mentions are one entity, as the model sees it without any tuning. Its id
 * encodes all of it, and nothing of the mentions. So an answer stays usable when the entities
 * change, and nothing has to be stored for a question.
 *
 * @param subject a hash that tells questions with equal evidence apart
 * @param prior the prior's term of the gain
 * @param evidence the other terms, by {@link Evidence}
 */
public record Question(Mention.Type type, int subject, long prior, List<Long> evidence) {
  /** Takes the terms of a gain under this tuning. */
  public static Question of(
      Mention.Type type, int subject, Map<String, Long> terms, Tuning tuning) {
    Calibration used = tuning.of(type);
    return new Question(
        type,
        subject,
        terms.get("prior") + tuning.strictness() + used.offset(),
        Evidence.ALL.stream().map(kind -> Math.round(kind.in(terms) / used.weight(kind))).toList());
  }

  /** Letters and digits only, which a spreadsheet leaves as they are. */
  public String id() {
    ByteWriter out =
        new ByteWriter().varint(type == Mention.Type.PERSON ? 0 : 1).fixed32(subject).signed(prior);
    evidence.forEach(out::signed);
    return "q" + HexFormat.of().formatHex(out.fixed32((int) Hashes.of(out.toBytes())).toBytes());
  }

  /** Throws {@link BadInputException} if the text is no {@link #id}. */
  public static Question withId(String id) {
    try {
      ByteReader in = new ByteReader(HexFormat.of().parseHex(id.substring(1)));
      Question question =
          new Question(
              in.varint() == 0 ? Mention.Type.PERSON : Mention.Type.COMPANY,
              in.fixed32(),
              in.signed(),
              Evidence.ALL.stream().map(kind -> in.signed()).toList());
      if (question.id().equals(id)) {
        return question;
      }
    } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
      throw refused();
    }
    throw refused();
  }

  private static BadInputException refused() {
    return new BadInputException(
        "\"question\" is not the id of a question; give it as coref wrote it");
  }
}
