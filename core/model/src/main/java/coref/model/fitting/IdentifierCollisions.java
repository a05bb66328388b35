package coref.model.fitting;

import coref.model.comparison.IdfKeys;
import coref.model.features.Features;
import coref.model.features.IdentifierParser;
import coref.model.features.ParsedName;
import coref.model.features.TokenizedField;
import coref.model.text.WordNormalizer;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Finds out whether a source's numbers come from registers that number independently. One number
 * under two unrelated names is either a renaming or a collision. A renamed party keeps its other
 * values about as often as any party does, so far more such pairs without a common value are
 * strangers. It needs no partition. See journal/bugs/accuracy/two-registers-share-their-numbers.md.
 */
final class IdentifierCollisions {
  /** So many collisions beyond what renamings explain are no chance. */
  private static final int MIN_EXCESS = 4;

  /**
   * Two names of one party are further apart in time than two filings, so it has moved more often.
   */
  private static final double MOVES_OF_THE_RENAMED = 3;

  /** Of a number's mentions, only so many are compared. */
  private static final int MAX_COMPARED = 16;

  /**
   * A value that the holders of so many numbers have, or this share of them, is shared by chance.
   */
  private static final int MIN_COMMON = 5;

  private static final double COMMON_SHARE = 0.002;

  /** Pairs with one number, by whether they have another value in common. */
  private static final class Pairs {
    int tied;
    int untied;

    void count(LongSet one, LongSet other) {
      if (!one.isEmpty() && !other.isEmpty()) {
        boolean shares = !Collections.disjoint(one, other);
        tied += shares ? 1 : 0;
        untied += shares ? 0 : 1;
      }
    }
  }

  /** For each value, how many numbers have a mention with it. */
  private final Long2IntOpenHashMap holders = new Long2IntOpenHashMap();

  private final double common;
  private final Pairs ofOneName = new Pairs();
  private final Pairs ofTwoNames = new Pairs();

  private IdentifierCollisions(Collection<List<Features>> numbers) {
    common = Math.max(MIN_COMMON, COMMON_SHARE * numbers.size());
    numbers.forEach(mentions -> values(mentions).forEach(value -> holders.addTo(value, 1)));
    numbers.stream().filter(mentions -> mentions.size() > 1).forEach(this::compare);
  }

  /** Whether the sample shows such collisions. */
  static boolean areFrequent(List<SampledMention> sample) {
    Map<String, List<Features>> byNumber = new HashMap<>();
    for (SampledMention observation : sample) {
      Features one = observation.features();
      if (one.identifier() != null
          && !IdentifierParser.isMasked(one.identifier())
          && !one.name().isMissing()) {
        List<Features> mentions =
            byNumber.computeIfAbsent(one.identifier(), number -> new ArrayList<>(2));
        if (mentions.size() < MAX_COMPARED) {
          mentions.add(one);
        }
      }
    }
    return new IdentifierCollisions(byNumber.values()).exceedRenamings();
  }

  private boolean exceedRenamings() {
    double oddsOfMoving = (ofOneName.untied + 1.0) / (ofOneName.tied + 1);
    return ofTwoNames.untied
        >= MIN_EXCESS + MOVES_OF_THE_RENAMED * oddsOfMoving * (ofTwoNames.tied + 1);
  }

  /**
   * A number under more than two names may be a placeholder, which says nothing about the others.
   */
  private void compare(List<Features> mentions) {
    List<List<Features>> names = new ArrayList<>();
    for (Features mention : mentions) {
      LongSet sounds = sounds(mention);
      names.stream()
          .filter(name -> name.stream().anyMatch(it -> !Collections.disjoint(sounds, sounds(it))))
          .findFirst()
          .ifPresentOrElse(
              name -> name.add(mention), () -> names.add(new ArrayList<>(List.of(mention))));
    }
    if (names.size() == 1) {
      ofOneName.count(rareValues(mentions.subList(0, 1)), rareValues(mentions.subList(1, 2)));
    } else if (names.size() == 2) {
      ofTwoNames.count(rareValues(names.get(0)), rareValues(names.get(1)));
    }
  }

  private static LongSet sounds(Features mention) {
    return LongOpenHashSet.toSet(
        Stream.concat(Stream.of(mention.name()), mention.otherNames().stream())
            .map(ParsedName::words)
            .flatMap(List::stream)
            .mapToLong(WordNormalizer::phoneticCode));
  }

  private LongSet rareValues(List<Features> mentions) {
    LongSet values = values(mentions);
    values.removeIf((long value) -> holders.get(value) >= common);
    return values;
  }

  private static LongSet values(List<Features> mentions) {
    LongSet values = new LongOpenHashSet();
    for (Features mention : mentions) {
      for (TokenizedField field : mention.fields()) {
        for (int t = 0;
            field.shape() != TokenizedField.Kind.TEXT && t < field.tokens().length;
            t++) {
          values.add(field.tokens()[t]);
        }
      }
      if (mention.birthDate() != null) {
        values.add(IdfKeys.date(mention.birthDate()));
      }
    }
    return values;
  }
}
