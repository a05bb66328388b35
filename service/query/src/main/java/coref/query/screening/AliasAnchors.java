package coref.query.screening;

import coref.dataflow.Sharding;
import coref.model.mentions.Mention;
import coref.query.index.NameAnchors;
import coref.query.index.NameIndexKey;
import coref.query.names.SearchName;
import coref.query.names.WeightedName;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Where a name's aliases may be, beyond where a search looks. Each is a question to one shard. */
final class AliasAnchors {
  private static final int MAX_WORDS = 4;
  private static final int MIN_ACRONYM = 3;

  private AliasAnchors() {}

  static Set<NameIndexKey> of(WeightedName reading, Mention.Type type, Sharding sharding) {
    SearchName name = reading.name();
    List<String> all = name.words();
    Set<NameIndexKey> anchors = new LinkedHashSet<>();
    List<String> words =
        new ArrayList<>(
            name.majorWords().stream()
                .distinct()
                .sorted(Comparator.comparingDouble(word -> -reading.weightOf(word)))
                .limit(MAX_WORDS)
                .toList());
    boolean company = type == Mention.Type.COMPANY;
    if (words.size() > 1) {
      // A company's first words are often run together, and a person's last.
      int first = company ? 0 : all.size() - 2;
      words.add(all.get(first) + all.get(first + 1));
    }
    if (company && reading.acronym().length() >= MIN_ACRONYM) {
      words.add(reading.acronym());
      anchors.addAll(NameAnchors.soundsToSearch(new SearchName(List.of(reading.acronym()))));
    }
    words.forEach(word -> anchors.addAll(NameIndexKey.allParts(word, sharding)));
    if (company) {
      anchors.addAll(NameAnchors.ofLoneWordsBeginningLike(name.outerWord(true), sharding));
    }
    return anchors;
  }
}
