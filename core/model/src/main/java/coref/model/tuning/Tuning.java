package coref.model.tuning;

import coref.common.BadInputException;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.model.mentions.Mention;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;

/**
 * The part of a model that its users set. A fit ignores it, and it changes no summary's bytes.
 *
 * @param strictness as a score: what an entity pays for each of its mentions but the first
 */
public record Tuning(long strictness, Calibration persons, Calibration companies) {
  public static final Tuning NONE =
      new Tuning(0, Calibration.WITHOUT_ANSWERS, Calibration.WITHOUT_ANSWERS);

  /** In nats. Below this, unrelated mentions join. Above the most, few entities stay whole. */
  public static final int MIN_STRICTNESS = -4;

  public static final int MAX_STRICTNESS = 8;

  /** A few hundred are enough for so few weights. */
  public static final int MAX_ANSWERS = 5000;

  /** Throws {@link BadInputException} if it is out of range. */
  public Tuning withStrictness(double nats) {
    if (!(nats >= MIN_STRICTNESS && nats <= MAX_STRICTNESS)) {
      throw new BadInputException(
          "the strictness is %s; expected a number from %d to %d"
              .formatted(nats, MIN_STRICTNESS, MAX_STRICTNESS));
    }
    return new Tuning(Calibration.fixed(nats), persons, companies);
  }

  /** The same with what these answers teach, in place of what earlier ones did. */
  public Tuning learnedFrom(List<Answer> given) {
    List<Answer> answers = usable(given);
    return new Tuning(
        strictness, fit(answers, Mention.Type.PERSON), fit(answers, Mention.Type.COMPANY));
  }

  /** Without repeats, and in an order that does not depend on the given one. */
  static List<Answer> usable(List<Answer> answers) {
    if (answers.size() > MAX_ANSWERS) {
      throw new BadInputException(
          "there are %d answers; give at most %d".formatted(answers.size(), MAX_ANSWERS));
    }
    return answers.stream()
        .distinct()
        .sorted(Comparator.comparingInt(answer -> answer.question().subject()))
        .toList();
  }

  private static Calibration fit(List<Answer> answers, Mention.Type type) {
    return CalibrationFit.of(
        answers.stream().filter(answer -> answer.question().type() == type).toList());
  }

  public boolean hasLearned() {
    return !persons.equals(NONE.persons) || !companies.equals(NONE.companies);
  }

  public Calibration of(Mention.Type type) {
    return type == Mention.Type.PERSON ? persons : companies;
  }

  public Odds odds(Mention.Type type) {
    return new Odds(strictness, of(type).temperature());
  }

  public ByteWriter writeTo(ByteWriter out) {
    persons.writeTo(out.signed(strictness));
    companies.writeTo(out);
    return out;
  }

  /** Its bytes in Base64, for a field of JSON. */
  public String toText() {
    return Base64.getEncoder().encodeToString(writeTo(new ByteWriter()).toBytes());
  }

  public static Tuning fromText(String text) {
    return read(new ByteReader(Base64.getDecoder().decode(text)));
  }

  public static Tuning read(ByteReader in) {
    return new Tuning(in.signed(), Calibration.read(in), Calibration.read(in));
  }
}
