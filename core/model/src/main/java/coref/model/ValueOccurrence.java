package coref.model;

import coref.dataflow.codec.Hashes;
import coref.model.comparison.SingleValuedField;
import coref.model.comparison.WeightedValue;
import coref.model.crowds.IdfLimit;
import coref.model.factors.TokenWeighting;
import coref.model.factors.ValueWeighting;
import coref.model.factors.Weights;
import coref.model.features.Features;
import coref.model.features.IdentifierParser;
import coref.model.features.MentionReading;
import coref.model.features.ParsedName;
import coref.model.features.ReadingRules;
import coref.model.features.TokenizedField;
import coref.model.mentions.Mention;
import coref.model.reading.ContactPoint;
import coref.model.text.WordNormalizer;
import java.util.ArrayList;
import java.util.List;

/**
 * One mention's use of a name, an identifier or a contact. Occurrences show how many entities have
 * a value without needing a partition, and so also where the search has wrongly merged them all.
 *
 * @param value as {@link CommonValues} lists it
 * @param entityHint differs between entities, and seldom within one: for an identifier the sound of
 *     the family name or first word, and for a name the birth date, the identifier or else its
 *     {@link ContactPoint}. For a contact it is the birth date, the identifier or else the name
 * @param expectedEntities how many entities the model takes to have the name, at least 1; 0 for an
 *     identifier
 * @param isContact whether it is a contact or an employer
 */
public record ValueOccurrence(
    long value, long entityHint, long expectedEntities, boolean isContact) {
  /**
   * A contact counts as one entity's for each so many of its expected mentions. That is more than
   * an entity has, so a contact is found to be underrated far sooner than a name is.
   */
  private static final int CONTACT_MENTIONS = 24;

  private ValueOccurrence(long value, long entityHint, long expectedEntities) {
    this(value, entityHint, expectedEntities, false);
  }

  /** A mention, read once for all of its values. The weights are null if the model is. */
  private record Read(MentionReading reading, Features features, Weights weights) {
    static Read of(Mention mention, Model model) {
      MentionReading reading = new MentionReading(mention);
      FeatureReader reader = model == null ? FeatureReader.USUAL : model.reader();
      int source = reader.sources().of(reading);
      return new Read(
          reading,
          Features.withoutFields(reading, reader.rules(mention.type(), source)),
          model == null ? null : model.weights(mention.type(), source));
    }

    boolean person() {
      return reading.mention().type() == Mention.Type.PERSON;
    }
  }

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
    long value = CommonValues.identifierOf(features, person);
    ValueOccurrence byName = new ValueOccurrence(value, surnameBlock, 0);
    return features.birthDate() == null
        ? List.of(byName)
        : List.of(
            byName,
            new ValueOccurrence(value ^ CommonValues.CODED, Hashes.of(features.birthDate()), 0));
  }

  /**
   * The uses of its addresses, phones, e-mail addresses and employers. A null model expects nothing
   * of any.
   */
  public static List<ValueOccurrence> ofContacts(Mention mention, Model model) {
    return ofContacts(Read.of(mention, model), model);
  }

  private static List<ValueOccurrence> ofContacts(Read mention, Model model) {
    List<TokenizedField> contacts = Features.contacts(mention.reading);
    if (contacts.isEmpty()) {
      return List.of();
    }
    Features features = mention.features;
    boolean person = mention.person();
    Weights weights = mention.weights;
    String code =
        model == null ? features.birthDate() : code(features, model.commonValues(), weights);
    long bearer = code == null ? soundOf(features.name(), person) : Hashes.of(code);
    IdfLimit limit =
        model == null ? IdfLimit.NONE : CommonContacts.of(contacts, model.commonValues(), weights);
    List<ValueOccurrence> uses = new ArrayList<>();
    for (TokenizedField field : contacts) {
      for (int t = 0; t < field.tokens().length; t++) {
        if (field.isCounted(t)) {
          long token = field.tokens()[t];
          double mentions =
              model == null
                  ? 1
                  : StrictMath.exp(
                      weights.logMentions()
                          - Math.min(
                              TokenWeighting.idf(field, token, weights), limit.of(field, t)));
          long expected = (long) Math.ceil(mentions / CONTACT_MENTIONS);
          uses.add(
              new ValueOccurrence(
                  CommonContacts.valueOf(token, person, code != null), bearer, expected, true));
        }
      }
    }
    return uses;
  }

  /** A person's family name, or a company's first two words, since a brand may have many. */
  private static long soundOf(ParsedName name, boolean person) {
    long first = Hashes.of(0, WordNormalizer.phoneticCode(name.surname(person)));
    return person || name.words().size() == 1
        ? first
        : Hashes.of(first, WordNormalizer.phoneticCode(name.words().get(1)));
  }

  /** The birth date or the identifier that tells the mention's party from others, or null. */
  private static String code(Features features, CommonValues common, Weights weights) {
    return features.birthDate() == null
            && weights.identifiersAreStable()
            && !common.ignoresIdentifier(features, weights.person())
        ? features.identifier()
        : features.birthDate();
  }

  /** The uses of all its values that are watched. The model may be null. */
  public static List<ValueOccurrence> all(Mention mention, Model model) {
    Read read = Read.of(mention, model);
    List<ValueOccurrence> uses = new ArrayList<>(of(read, model));
    uses.addAll(ofContacts(read, model));
    return uses;
  }

  /**
   * The uses of its name and identifier. With a null model, which expects nothing of any name, only
   * that of the identifier.
   */
  public static List<ValueOccurrence> of(Mention mention, Model model) {
    return of(Read.of(mention, model), model);
  }

  private static List<ValueOccurrence> of(Read mention, Model model) {
    Features features = mention.features;
    boolean person = mention.person();
    if (model == null) {
      return ofIdentifier(features, person);
    }
    CommonValues common = model.commonValues();
    List<ValueOccurrence> uses = new ArrayList<>(2);
    boolean identified =
        features.identifier() != null && !common.ignoresIdentifier(features, person);
    if (identified) {
      uses.addAll(ofIdentifier(features, person));
    }
    Weights weights = mention.weights;
    String code = code(features, common, weights);
    long hint =
        code != null
            ? Hashes.of(code)
            : CommonValues.mayBeRole(features, person) && !features.name().isMissing()
                ? ContactPoint.of(mention.reading)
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
