package coref.model;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.dataflow.codec.Hashes;
import coref.model.factors.Weights;
import coref.model.features.Features;
import coref.model.features.ParsedName;
import coref.model.features.TokenizedField;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The identifiers and names of the entities that have so many distinct values that no row could
 * list them all, as a bank's customers. Their mentions are summarized without lists, texts and
 * fields that change from filing to filing, and without whatever else the entity has ever new
 * values of. So such an entity's row stops growing, and its score still depends only on its
 * mentions and the model. A company with many branch names is listed at any size. Immutable.
 */
public final class ProlificEntities {
  public static final ProlificEntities NONE = new ProlificEntities(new long[0]);

  /** In place of a key that a mention lacks. */
  public static final long NO_KEY = -1;

  // What a row lists beside the fields.
  public static final long NAME = 1;
  private static final long IDENTIFIER = 2;
  private static final long DOCUMENT = 3;
  private static final long OTHER_NAMES = 4;

  // The kinds of entry for names.
  private static final long STEM_WORD = 5;
  private static final long STEM = 6;

  /** A word of a stem is in one of this many names, or more. */
  private static final int STEM_WORD_SHARE = 3;

  private final LongSet listed;

  /** Takes one value of a mention, which is about {@link Summary#BYTES_PER_VALUE} of a row. */
  public interface ValueConsumer {
    void accept(long field, long value);
  }

  /** Each entry is a mention's key, {@link #fieldUnder} one, or of {@link #stemsUnder} one. */
  public ProlificEntities(long[] entries) {
    this.listed = new LongOpenHashSet(entries);
  }

  /** Lists the companies with these identifiers, whose names are then cut to these stems. */
  static ProlificEntities ofBranches(Map<String, List<String>> stems) {
    LongSet entries = new LongOpenHashSet();
    stems.forEach(
        (identifier, stem) -> {
          long key = CommonValues.identifierOf(identifier, /* person= */ false);
          entries.add(key);
          entries.add(fieldUnder(key, NAME));
          entries.add(stemUnder(key, stem));
          stem.forEach(word -> entries.add(wordUnder(key, word)));
        });
    return new ProlificEntities(entries.toLongArray());
  }

  /** These and some more. */
  ProlificEntities with(ProlificEntities more) {
    return new ProlificEntities(
        LongStream.concat(listed.longStream(), more.listed.longStream()).toArray());
  }

  /** A company's features, with its name cut to the stem that is listed for its identifier. */
  Features withStem(Features all) {
    long key = identifierKey(all, /* person= */ false);
    return listed.contains(key) ? all.withName(shortened(all.name(), key)) : all;
  }

  public static long identifierKey(Features features, boolean person) {
    return features.identifier() == null ? NO_KEY : CommonValues.identifierOf(features, person);
  }

  /** It has the birth date too, since namesakes need all their values to be told apart. */
  public static long nameKey(Features features, boolean person) {
    if (features.name().isMissing()) {
      return NO_KEY;
    }
    long name = CommonValues.nameOf(features, person);
    return features.birthDate() == null
        ? name
        : Hashes.of(name, Hashes.of(features.birthDate())) & Long.MAX_VALUE;
  }

  /** The entry by which the mentions with this key lose this field, even if it is steady. */
  public static long fieldUnder(long key, long field) {
    return Hashes.of(key, field);
  }

  /**
   * The entries by which the mentions with this key keep only the <i>stem</i> of an ever new name:
   * its words that many of these sampled names have. A stem that does not recur is not listed, so a
   * stranger who gave the identifier by mistake keeps the whole name.
   */
  public static List<Long> stemsUnder(long key, List<List<String>> names) {
    Map<String, Long> words =
        names.stream()
            .flatMap(name -> name.stream().distinct())
            .collect(groupingBy(word -> word, counting()));
    words.values().removeIf(count -> count * STEM_WORD_SHARE < names.size());
    Map<List<String>, Long> stems =
        names.stream()
            .collect(
                groupingBy(name -> name.stream().filter(words::containsKey).toList(), counting()));
    stems.values().removeIf(count -> count == 1);
    return Stream.concat(
            words.keySet().stream().map(word -> wordUnder(key, word)),
            stems.keySet().stream().map(stem -> stemUnder(key, stem)))
        .toList();
  }

  static long wordUnder(long key, String word) {
    return Hashes.of(fieldUnder(key, STEM_WORD), Hashes.of(word));
  }

  static long stemUnder(long key, List<String> stem) {
    return Hashes.of(fieldUnder(key, STEM), Hashes.of(String.join(" ", stem)));
  }

  private ParsedName shortened(ParsedName name, long key) {
    List<String> stem =
        name.words().stream().filter(word -> listed.contains(wordUnder(key, word))).toList();
    if (stem.equals(name.words()) || !listed.contains(stemUnder(key, stem))) {
      return name;
    }
    return stem.isEmpty()
        ? ParsedName.MISSING
        : new ParsedName(stem, name.qualifier(), name.gender(), ParsedName.NameForm.PLAIN);
  }

  public static void forEachValue(Features features, ValueConsumer consumer) {
    for (TokenizedField field : features.fields()) {
      long id = Hashes.of(field.key());
      Arrays.stream(field.tokens()).forEach(token -> consumer.accept(id, token));
    }
    forEachPart(NAME, String.join(" ", features.name().words()), consumer);
    if (!features.otherNames().isEmpty()) {
      // A row has the main name again with each set of other names.
      String names =
          Stream.concat(Stream.of(features.name()), features.otherNames().stream())
              .flatMap(name -> name.words().stream())
              .collect(Collectors.joining(" "));
      forEachPart(OTHER_NAMES, names, consumer);
    }
    forEachPart(IDENTIFIER, features.identifier(), consumer);
    if (features.document() != null) {
      consumer.accept(DOCUMENT, Hashes.of(features.document()));
    }
  }

  /** A row has a single value as text, with a weight for each word. */
  private static void forEachPart(long field, String text, ValueConsumer consumer) {
    for (int at = 0; text != null && at < text.length(); at += Summary.BYTES_PER_VALUE / 2) {
      consumer.accept(field, Hashes.of(Hashes.of(text), at));
    }
  }

  /** What is summarized of a mention. A placeholder is no key, since strangers share it. */
  Features reduce(Features all, Weights weights, CommonValues common) {
    if (isEmpty()) {
      return all;
    }
    long identifier = identifierKey(all, weights.person());
    boolean byIdentifier = listed.contains(identifier) && common.countBoth(identifier) == 0;
    long key = byIdentifier ? identifier : nameKey(all, weights.person());
    if (!listed.contains(key) || common.count(key) > 0) {
      return all;
    }
    LongPredicate keeps = field -> !listed.contains(fieldUnder(key, field));
    return new Features(
        !byIdentifier || keeps.test(NAME) ? all.name() : shortened(all.name(), key),
        keeps.test(OTHER_NAMES) ? all.otherNames() : List.of(),
        all.birthDate(),
        all.dateWasPadded(),
        byIdentifier || keeps.test(IDENTIFIER) ? all.identifier() : null,
        all.gender(),
        all.fields().stream()
            .filter(field -> weights.isSteady(field) && keeps.test(Hashes.of(field.key())))
            .toList(),
        keeps.test(DOCUMENT) ? all.document() : null);
  }

  boolean isEmpty() {
    return listed.isEmpty();
  }

  void writeTo(ByteWriter out) {
    long[] sorted = listed.toLongArray();
    Arrays.sort(sorted);
    out.longs(sorted);
  }

  static ProlificEntities read(ByteReader in) {
    return new ProlificEntities(in.longs());
  }
}
