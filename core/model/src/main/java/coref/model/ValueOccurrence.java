package coref.model;

import coref.dataflow.codec.Hashes;
import coref.model.comparison.SingleValuedField;
import coref.model.comparison.WeightedValue;
import coref.model.factors.ValueWeighting;
import coref.model.factors.Weights;
import coref.model.features.Features;
import coref.model.features.IdentifierParser;
import coref.model.features.MentionReading;
import coref.model.features.ReadingRules;
import coref.model.mentions.Mention;
import coref.model.reading.ContactPoint;
import coref.model.text.WordNormalizer;
import java.util.ArrayList;
import java.util.List;

/**
 * One mention's use of a name or an identifier. Occurrences show how many entities have a value
 * without needing a partition, and so also where the search has wrongly merged them all.
 *
 * @param value as {@link CommonValues} lists it
 * @param entityHint differs between entities, and seldom within one: for an identifier the sound of
 *     the family name or first word, and for a name the birth date, the identifier or else its
 *     {@link ContactPoint}
 * @param expectedEntities how many entities the model takes to have the name, at least 1; 0 for an
 *     identifier
 */
public record ValueOccurrence(long value, long entityHint, long expectedEntities) {
  /** The use of its identifier, if it has one, whether or not a model lists that as common. */
  public static List<ValueOccurrence> ofIdentifier(Mention mention, FeatureReader reader) {
    MentionReading reading = new MentionReading(mention);
    ReadingRules rules = reader.rules(mention.type(), reader.sources().of(reading));
    return Features.mayHaveIdentifier(reading, rules)
        ? ofIdentifier(
            Features.withoutFields(reading, rules), mention.type() == Mention.Type.PERSON)
        : List.of();
  }

  /** Strangers share a masked identifier by chance, and its weight allows for that already. */
  private static List<ValueOccurrence> ofIdentifier(Features features, boolean person) {
    if (features.identifier() == null || IdentifierParser.isMasked(features.identifier())) {
      return List.of();
    }
    long surnameBlock = Hashes.of(0, WordNormalizer.phoneticCode(features.name().surname(person)));
    return List.of(
        new ValueOccurrence(CommonValues.identifierOf(features, person), surnameBlock, 0));
  }

  /** With a null model, which expects nothing of any name, only that of the identifier. */
  public static List<ValueOccurrence> of(Mention mention, Model model) {
    if (model == null) {
      return ofIdentifier(mention, FeatureReader.USUAL);
    }
    MentionReading reading = new MentionReading(mention);
    int source = model.sources().of(reading);
    Features features =
        Features.withoutFields(reading, model.reader().rules(mention.type(), source));
    boolean person = mention.type() == Mention.Type.PERSON;
    CommonValues common = model.commonValues();
    List<ValueOccurrence> uses = new ArrayList<>(2);
    boolean identified =
        features.identifier() != null && !common.ignoresIdentifier(features, person);
    if (identified) {
      uses.addAll(ofIdentifier(features, person));
    }
    Weights weights = model.weights(mention.type(), source);
    String code =
        features.birthDate() == null && identified && weights.identifiersAreStable()
            ? features.identifier()
            : features.birthDate();
    long hint =
        code != null
            ? Hashes.of(code)
            : CommonValues.mayBeRole(features, person) && !features.name().isMissing()
                ? ContactPoint.of(reading)
                : ContactPoint.NONE;
    if (hint != ContactPoint.NONE) {
      WeightedValue fitted = ValueWeighting.of(SingleValuedField.NAME, features, weights);
      double nats = common.capWeight(fitted, features, person, weights.uniqueIdf()).nats();
      long expected = (long) Math.ceil(StrictMath.exp(weights.uniqueIdf() - nats));
      uses.add(new ValueOccurrence(CommonValues.nameOf(features, person), hint, expected));
    }
    return uses;
  }
}
