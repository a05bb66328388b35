package coref.model.fitting;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import coref.model.features.Features;
import coref.model.features.ParsedName.NameForm;
import coref.model.text.WordNormalizer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Finds the companies whose filings add the names of many branches to one <i>stem</i>. Such names
 * differ as those of relatives do, so a search leaves them apart. Counted as so many entities, they
 * would make the company's own identifier, name and address seem everyone's.
 *
 * <p>Strangers who share a placeholder can begin alike and have one agent's address too, and to
 * merge them is far worse. So the stem has to be the company's own name, with its legal form, and
 * one name that may be another company's is enough to leave them all as they are.
 */
final class BranchStemEstimator {
  /** In the corpus. Fewer may be subsidiaries that file under their parent's number. */
  private static final int MIN_BRANCHES = 8;

  /** A name that one mention in this many gives is the company's own, and is never cut. */
  private static final int OWN_NAME_SHARE = 3;

  /** One word may be a city or a trade. */
  private static final int MIN_STEM_WORDS = 2;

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
    Map<Office, Long> usual =
        mentions.stream()
            .filter(one -> one.name().shape() == NameForm.COMPLETE)
            .collect(groupingBy(one -> new Office(one.name().words(), address(one)), counting()));
    usual.values().removeIf(count -> count < often);
    return usual.keySet().stream()
        .findAny()
        .filter(head -> usual.size() == 1)
        .filter(head -> head.name.size() >= MIN_STEM_WORDS && !head.address.isEmpty())
        .filter(head -> holders.stream().filter(head::isNamedIn).count() >= least)
        .filter(head -> mentions.stream().filter(head::wouldCut).allMatch(head::hasBranch))
        .map(Office::name);
  }

  private record Office(List<String> name, List<Long> address) {
    boolean isNamedIn(Features mention) {
      return mention.name().words().containsAll(name);
    }

    boolean wouldCut(Features mention) {
      return isNamedIn(mention) && mention.name().words().size() > name.size();
    }

    /** A legal form of its own marks a company, and a number the member of a series. */
    boolean hasBranch(Features mention) {
      List<String> words = mention.name().words();
      return words.subList(0, name.size()).equals(name)
          && mention.name().shape() != NameForm.COMPLETE
          && words.stream().skip(name.size()).noneMatch(WordNormalizer::hasDigit)
          && BranchStemEstimator.address(mention).equals(address);
    }
  }

  private static List<Long> address(Features features) {
    return features.fields().stream()
        .filter(field -> field.key().equals("address"))
        .flatMap(field -> Arrays.stream(field.tokens()).boxed())
        .toList();
  }
}
