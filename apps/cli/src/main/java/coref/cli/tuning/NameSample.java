package coref.cli.tuning;

import coref.dataflow.codec.Hashes;
import coref.model.FeatureReader;
import coref.model.mentions.Mention;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * All the mentions of some surnames, and of some first words of companies' names. Mentions that are
 * drawn singly would lack those that they merge with. The order of arrival does not matter.
 */
final class NameSample {
  private final FeatureReader reader;
  private final int size;
  private final double rate;
  private final Map<String, List<Mention>> byName = new HashMap<>();
  private final Set<String> tooCommon = new HashSet<>();

  /** A sample of about {@code size} mentions, or all if the corpus has no more. */
  NameSample(FeatureReader reader, int size, long corpusSize) {
    this.reader = reader;
    this.size = size;
    rate = (double) size / corpusSize;
  }

  /** Safe to call from several threads. */
  void offer(Mention mention) {
    boolean person = mention.type() == Mention.Type.PERSON;
    String word = reader.withoutFields(mention).name().surname(person);
    String name = mention.type().label() + " " + word;
    if ((Hashes.of(name) >>> 11) * 0x1p-53 < rate) {
      add(name, mention);
    }
  }

  private synchronized void add(String name, Mention mention) {
    if (!tooCommon.contains(name)) {
      List<Mention> mentions = byName.computeIfAbsent(name, unseen -> new ArrayList<>());
      mentions.add(mention);
      if (mentions.size() > size) {
        tooCommon.add(name);
        byName.remove(name);
      }
    }
  }

  synchronized List<Mention> mentions() {
    return byName.values().stream()
        .flatMap(List::stream)
        .sorted(Comparator.comparing(Mention::id))
        .toList();
  }

  /** How many names were drawn, but left out for having more mentions than the sample may. */
  synchronized int tooCommon() {
    return tooCommon.size();
  }
}
