package coref.model.fitting;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import coref.model.features.Features;
import coref.model.features.ParsedName.NameForm;
import coref.model.features.WordNormalizer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/**
 * Finds the companies whose filings add the names of many branches to one <i>stem</i>. Such names
 * differ as those of relatives do, so a search leaves them apart. Counted as so many entities, they
 * would make the company's own identifier, name and address seem everyone's.
 *
 * <p>Strangers who share a placeholder can begin alike too, as towns and shelf companies do. So the
 * stem has to be the company's own name, or else the branches have to give one address.
 */
final class BranchStemEstimator {
  /** In the corpus. Fewer may be subsidiaries that file under their parent's number. */
  private static final int MIN_BRANCHES = 8;

  /** A name that one mention in this many gives is the company's own, and is never cut. */
  private static final int OWN_NAME_SHARE = 3;

  private BranchStemEstimator() {}

  /** The stems, by identifier. */
  static Map<String, List<String>> estimate(
      List<List<SampledMention>> entities, double samplingRate) {
    Map<String, List<Features>> mentions = new HashMap<>();
    Map<String, List<Features>> holders = new HashMap<>();
    for (List<SampledMention> entity : entities) {
      entity.stream()
          .map(SampledMention::features)
          .filter(features -> features.identifier() != null && !features.name().isMissing())
          .collect(groupingBy(Features::identifier))
          .forEach(
              (identifier, own) -> {
                mentions.computeIfAbsent(identifier, key -> new ArrayList<>()).addAll(own);
                holders.computeIfAbsent(identifier, key -> new ArrayList<>()).add(own.get(0));
              });
    }
    double least = Math.max(FrequencyEstimator.MIN_LISTED_COUNT, MIN_BRANCHES * samplingRate);
    Map<String, List<String>> stems = new HashMap<>();
    holders.values().removeIf(own -> own.size() < least);
    holders.forEach(
        (identifier, own) ->
            stemOf(mentions.get(identifier), own, Math.max(least, own.size() / 2 + 1))
                .ifPresent(stem -> stems.put(identifier, stem)));
    return stems;
  }

  /**
   * @param mentions those with one identifier
   * @param holders one of them for each entity
   * @param least how many of the holders have to be branches, which is over half of them
   */
  private static Optional<List<String>> stemOf(
      List<Features> mentions, List<Features> holders, double least) {
    long often = Math.max(2, mentions.size() / OWN_NAME_SHARE);
    List<List<String>> usual = frequent(mentions, one -> one.name().words(), often);
    if (!usual.isEmpty()) {
      List<String> own = usual.get(0);
      long branches = holders.stream().filter(one -> one.name().words().containsAll(own)).count();
      return usual.size() == 1 && branches >= least ? Optional.of(own) : Optional.empty();
    }
    // Among a few, a name that is cut short and two misspellings would pass for branches.
    List<String> shared = sharedBeginning(holders, Math.max(least, MIN_BRANCHES));
    if (shared.isEmpty()) {
      return Optional.empty();
    }
    return mentions.stream()
        .map(Features::name)
        .filter(name -> name.shape() == NameForm.COMPLETE && begins(shared, name.words()))
        .map(name -> name.words())
        .findFirst()
        .or(() -> Optional.of(shared).filter(stem -> areOfOneOffice(holders, stem)));
  }

  /** The most words with which so many of the names begin. */
  private static List<String> sharedBeginning(List<Features> holders, double least) {
    List<String> shared = List.of();
    while (true) {
      int length = shared.size() + 1;
      List<Features> longer =
          holders.stream().filter(one -> one.name().words().size() >= length).toList();
      List<List<String>> found =
          frequent(longer, one -> one.name().words().subList(0, length), least);
      if (found.isEmpty()) {
        return shared;
      }
      shared = found.get(0);
    }
  }

  /** Whether most give one address, and add no number: that tells the members of a series apart. */
  private static boolean areOfOneOffice(List<Features> holders, List<String> stem) {
    List<Features> unnumbered =
        holders.stream()
            .filter(
                one ->
                    one.name().words().stream()
                        .skip(stem.size())
                        .noneMatch(WordNormalizer::hasDigit))
            .toList();
    return frequent(unnumbered, BranchStemEstimator::address, holders.size() / 2 + 1).stream()
        .anyMatch(address -> !address.isEmpty());
  }

  private static List<Long> address(Features features) {
    return features.fields().stream()
        .filter(field -> field.key().equals("address"))
        .flatMap(field -> Arrays.stream(field.tokens()).boxed())
        .toList();
  }

  private static boolean begins(List<String> words, List<String> beginning) {
    return words.size() >= beginning.size() && words.subList(0, beginning.size()).equals(beginning);
  }

  private static <T> List<T> frequent(
      List<Features> mentions, Function<Features, T> value, double least) {
    Map<T, Long> counts = mentions.stream().collect(groupingBy(value, counting()));
    counts.values().removeIf(count -> count < least);
    return List.copyOf(counts.keySet());
  }
}
