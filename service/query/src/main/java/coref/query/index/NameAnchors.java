package coref.query.index;

import static coref.query.index.NameIndexKey.LETTERS;
import static coref.query.index.NameIndexKey.byHead;
import static coref.query.index.NameIndexKey.range;

import coref.dataflow.Sharding;
import coref.dataflow.codec.Hashes;
import coref.model.mentions.Mention;
import coref.query.index.NameIndexKey.PrefixRange;
import coref.query.names.NameSound;
import coref.query.names.SearchName;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.ObjIntConsumer;

/**
 * Where the {@link FuzzyNameIndex} has a name, and where a search looks for those like it.
 *
 * <table>
 *   <caption>The kinds of anchor</caption>
 *   <tr><th>anchor<th>place<th>finds a name that
 *   <tr><td>each word<td>the first, second and last word, or initials<td>has one word of the query
 *   <tr><td>each end of a lone word<td>its initials<td>has a typo in its only word
 *   <tr><td>an end of each of two words<td>their next letters<td>has a typo in both of its words
 *   <tr><td>the sound of each pair of words<td>that of a third word, and the syllables<td>is
 *       romanized otherwise, with a word more or less
 *   <tr><td>the sound of the whole<td>its syllables<td>has its spaces elsewhere
 * </table>
 */
public final class NameAnchors {
  private static final int MAX_INDEXED_WORDS = 8;
  private static final int MAX_SEARCHED_WORDS = 5;

  /** Any one of three words may be missing. Only people leave out several. */
  private static final int PAIRED_WORDS_OF_A_COMPANY = 3;

  /** A query has this many only if most of its words have several readings. */
  private static final int MAX_SOUGHT_SOUNDS = 48;

  private static final int END_LETTERS = 3;
  private static final int HALF_PLACE_BITS = 10;
  private static final int HALF_PLACE = (1 << HALF_PLACE_BITS) - 1;

  /**
   * An end of each of two words. A typo leaves one end of a word as it was. The anchor has up to
   * two letters of each, and the place up to four.
   */
  private record EndPair(String text, int place) {
    /** None if both are short, since too many names share two letters. */
    static List<EndPair> of(String one, int oneLength, String two, int twoLength) {
      List<EndPair> pairs = new ArrayList<>(4);
      if (Math.min(oneLength, twoLength) < 3 || Math.max(oneLength, twoLength) < 5) {
        return pairs;
      }
      for (int ends = 0; ends < 4; ends++) {
        String first = endOf(one, ends < 2, lettersOfEnd(oneLength, 2));
        String second = endOf(two, ends % 2 == 0, lettersOfEnd(twoLength, 2));
        long place =
            Hashes.of(endOf(one, ends < 2, lettersOfEnd(oneLength, LETTERS)))
                + Hashes.of(endOf(two, ends % 2 == 0, lettersOfEnd(twoLength, LETTERS)));
        pairs.add(
            new EndPair(
                first.compareTo(second) < 0 ? first + " " + second : second + " " + first,
                (int) place & NameIndexKey.LAST_PREFIX));
      }
      return pairs;
    }
  }

  private NameAnchors() {}

  /** Gives each anchor of a name that is spelt in this order, with each of its places there. */
  static void forEachPlace(
      SearchName name, Mention.Type type, Sharding sharding, ObjIntConsumer<NameIndexKey> action) {
    record Placed(NameIndexKey anchor, int place) {}
    Set<Placed> all = new LinkedHashSet<>();
    ObjIntConsumer<NameIndexKey> add = (anchor, place) -> all.add(new Placed(anchor, place));
    List<String> words = longest(name, MAX_INDEXED_WORDS);
    List<String> telling = name.tellingWords();
    if (words.size() == 1) {
      addLoneWord(name, type, sharding, add);
    } else {
      words.forEach(word -> addWord(word, telling, sharding, add));
    }
    if (telling.size() == 2) {
      String one = telling.get(0);
      String two = telling.get(1);
      for (EndPair ends : EndPair.of(one, one.length(), two, two.length())) {
        add.accept(new NameIndexKey(ends.text, 0, sharding.keyParts()), ends.place);
      }
    }
    NameSound.ofWhole(name, false).forEach(sound -> add.accept(anchorOf(sound), placeOf(sound, 0)));
    int most = type == Mention.Type.PERSON ? MAX_SEARCHED_WORDS : PAIRED_WORDS_OF_A_COMPANY;
    addPairs(outermost(telling, most), add);
    all.forEach(it -> action.accept(it.anchor.partOf(it.place), it.place));
  }

  private static void addLoneWord(
      SearchName name, Mention.Type type, Sharding sharding, ObjIntConsumer<NameIndexKey> add) {
    String word = name.majorWords().get(0);
    List<String> texts = new ArrayList<>(List.of(word));
    texts.addAll(endsOf(word, word.length()));
    List<String> initials = new ArrayList<>(name.initials());
    // Only a person's initials have to fit.
    if (initials.isEmpty() || type == Mention.Type.COMPANY) {
      initials.add("");
    }
    for (String text : texts) {
      NameIndexKey anchor = new NameIndexKey(text, 0, sharding.keyParts());
      initials.forEach(initial -> add.accept(anchor, byHead(initial)));
    }
  }

  /** The given name and the family name are the first word and the second or the last. */
  private static void addWord(
      String word, List<String> telling, Sharding sharding, ObjIntConsumer<NameIndexKey> add) {
    NameIndexKey anchor = new NameIndexKey(word, 0, sharding.keyParts());
    List<String> partners = new ArrayList<>(outermost(telling, telling.contains(word) ? 3 : 1));
    partners.remove(word);
    partners.forEach(partner -> add.accept(anchor, byHead(partner)));
  }

  /** Each pair is placed by the word that follows it, so any three of four words lead to one. */
  private static void addPairs(List<String> words, ObjIntConsumer<NameIndexKey> add) {
    for (int second = 1; second < words.size(); second++) {
      for (int first = 0; first < second; first++) {
        int next = (second + 1) % words.size();
        int third = words.size() == 2 ? 0 : thirdOf(words.get(next == first ? next + 1 : next));
        NameSound.ofPair(words.get(first), words.get(second), false)
            .forEach(sound -> add.accept(anchorOf(sound), placeOf(sound, third)));
      }
    }
  }

  /** The parts of anchors that may have a name or one like it. */
  public static Set<NameIndexKey> toSearch(SearchName name, Sharding sharding) {
    List<String> words = longest(name, MAX_SEARCHED_WORDS);
    Set<String> texts = new LinkedHashSet<>(words);
    if (words.size() == 1) {
      texts.addAll(endsOf(words.get(0), words.get(0).length() - 1));
      texts.addAll(endsOf(words.get(0), words.get(0).length() + 1));
    }
    endPairsOf(name).forEach(ends -> texts.add(ends.text()));
    Set<NameIndexKey> anchors = new LinkedHashSet<>();
    texts.forEach(text -> anchors.addAll(NameIndexKey.allParts(text, sharding)));
    anchors.addAll(soundsToSearch(name));
    return anchors;
  }

  /** Those of the whole name, and of each pair of its words. */
  public static Set<NameIndexKey> soundsToSearch(SearchName name) {
    Set<NameSound> sounds = NameSound.ofWhole(name, true);
    List<String> words = outermost(name.tellingWords(), MAX_SEARCHED_WORDS);
    List<List<String>> redivided = new ArrayList<>();
    for (int first = 0; first < words.size(); first++) {
      List<String> divisions = NameSound.otherDivisions(words.get(first), name.words());
      for (int second = 0; second < words.size(); second++) {
        String partner = words.get(second);
        if (first < second) {
          sounds.addAll(NameSound.ofPair(words.get(first), partner, true));
        }
        if (first != second) {
          divisions.forEach(division -> redivided.add(List.of(division, partner)));
        }
      }
    }
    redivided.forEach(pair -> sounds.addAll(NameSound.ofPair(pair.get(0), pair.get(1), true)));
    Set<NameIndexKey> anchors = new LinkedHashSet<>();
    for (NameSound sound : sounds) {
      if (anchors.size() < MAX_SOUGHT_SOUNDS) {
        anchors.add(anchorOf(sound));
      }
    }
    return anchors;
  }

  /** Where the names of one long word are that begin as this word does. */
  public static List<NameIndexKey> ofLoneWordsBeginningLike(String word, Sharding sharding) {
    return NameIndexKey.allParts(endOf(word, true, END_LETTERS), sharding);
  }

  /** How many of the nearest names an anchor is worth, if a word is worth so many. */
  public static int shareOfNearest(NameIndexKey anchor, SearchName name, int ofWord) {
    if (anchor.isSoundOfPair()) {
      return ofWord / 4;
    }
    // Names that share only four letters, or the ring of their consonants, are no aliases.
    return anchor.isPairOfEnds() || (anchor.isSound() && name.majorWords().size() > 1) ? 0 : ofWord;
  }

  /** Whether a search for names like this one has anything to read in this part. */
  public static boolean mayHaveSimilar(NameIndexKey anchor, SearchName name) {
    return anchor.parts() == 1
        || !partners(anchor, name).isEmpty()
        || rangesLike(anchor, name).stream().anyMatch(anchor::has);
  }

  /** The words of a query that are sought under this anchor. */
  static List<String> partners(NameIndexKey anchor, SearchName name) {
    if (!anchor.isWord()) {
      return List.of();
    }
    List<String> words = new ArrayList<>(longest(name, MAX_SEARCHED_WORDS));
    if (!words.remove(anchor.text()) && words.size() == 1) {
      return List.of(); // It is another spelling of the only word.
    }
    words.removeIf(
        word -> !word.equals(anchor.text()) && SearchName.isSpelling(word, anchor.text()));
    return words;
  }

  /** Where the names that are like this one lie, unless a partner begins with a typo. */
  static Set<PrefixRange> rangesLike(NameIndexKey anchor, SearchName name) {
    Set<PrefixRange> ranges = new LinkedHashSet<>();
    if (anchor.isSoundOfPair()) {
      addRangesOfSound(name, ranges);
    } else if (anchor.isSound()) {
      ranges.addAll(rangesOfSyllables(anchor, name));
    } else if (anchor.isWord()) {
      addRangesOfWord(partners(anchor, name), name.initials(), ranges);
    } else if (!anchor.isPairOfEnds()) {
      for (String initial : name.initials().isEmpty() ? List.of("") : name.initials()) {
        ranges.add(range(byHead(initial), LETTERS, longest(name, 1)));
      }
    } else {
      for (EndPair ends : endPairsOf(name)) {
        if (ends.text.equals(anchor.text())) {
          ranges.add(range(ends.place, LETTERS, name.tellingWords().subList(0, 1)));
        }
      }
    }
    return ranges;
  }

  private static void addRangesOfWord(
      List<String> partners, List<String> initials, Set<PrefixRange> ranges) {
    for (String partner : partners) {
      ranges.add(range(byHead(partner), LETTERS - 1, List.of(partner)));
      ranges.add(PrefixRange.at(byHead(partner.substring(0, 1))));
    }
    // The names that have no major word but the anchor.
    ranges.add(PrefixRange.at(byHead("")));
    initials.forEach(initial -> ranges.add(PrefixRange.at(byHead(initial))));
    if (partners.isEmpty()) {
      // Those that have more: an initial stands for one of their words, or they have it too.
      initials.forEach(initial -> ranges.add(range(byHead(initial), 1, List.of())));
      ranges.add(PrefixRange.everywhere(initials));
    }
  }

  /** The names of just these words, and then those with a third that the query lacks or has. */
  private static void addRangesOfSound(SearchName name, Set<PrefixRange> ranges) {
    ranges.add(range(0, LETTERS / 2, List.of()));
    List<String> words = name.tellingWords();
    if (words.size() == 2) {
      ranges.add(new PrefixRange(HALF_PLACE + 1, NameIndexKey.LAST_PREFIX, List.of()));
    } else if (words.size() > 2) {
      for (String word : outermost(words, MAX_INDEXED_WORDS)) {
        ranges.add(range(thirdOf(word) << HALF_PLACE_BITS, LETTERS / 2, List.of()));
      }
    }
  }

  /** Where the likeliest names are, if too many have this sound to read them all. */
  static List<PrefixRange> rangesOfSyllables(NameIndexKey anchor, SearchName name) {
    List<String> words = name.tellingWords();
    Set<NameSound> sounds =
        anchor.isSoundOfPair() && words.size() > 1
            ? NameSound.ofPair(words.get(0), words.get(words.size() - 1), true)
            : NameSound.ofWhole(name, true);
    return sounds.stream()
        .filter(sound -> anchorOf(sound).equals(anchor))
        .map(sound -> PrefixRange.at(placeOf(sound, 0)))
        .toList();
  }

  /** Those of the names whose two words are each a letter shorter or longer, or as long. */
  private static Set<EndPair> endPairsOf(SearchName name) {
    List<String> words = name.tellingWords();
    Set<EndPair> pairs = new LinkedHashSet<>();
    if (words.size() == 2) {
      String one = words.get(0);
      String two = words.get(1);
      for (int first = one.length() - 1; first <= one.length() + 1; first++) {
        for (int second = two.length() - 1; second <= two.length() + 1; second++) {
          pairs.addAll(EndPair.of(one, first, two, second));
        }
      }
    }
    return pairs;
  }

  /** Few names have one sound, so it needs no parts. */
  private static NameIndexKey anchorOf(NameSound sound) {
    return new NameIndexKey(NameIndexKey.SOUND + sound.consonants(), 0, 1);
  }

  private static int placeOf(NameSound sound, int third) {
    return third << HALF_PLACE_BITS | ((int) Hashes.of(sound.syllables()) & HALF_PLACE);
  }

  /** Never 0, which is the place of the names that have no third word. */
  private static int thirdOf(String word) {
    return 1 + Math.floorMod(Hashes.of(NameSound.hashOf(word), 0), HALF_PLACE);
  }

  /** As long as suits a word of {@code length} letters. */
  private static List<String> endsOf(String word, int length) {
    int letters = lettersOfEnd(length, END_LETTERS);
    return List.of(endOf(word, true, letters), endOf(word, false, letters));
  }

  /** So few that no swap of two letters changes both ends. */
  private static int lettersOfEnd(int length, int most) {
    return Math.max(1, Math.min(most, (length - 1) / 2));
  }

  private static String endOf(String word, boolean head, int letters) {
    int kept = Math.min(word.length(), letters);
    return head ? word.substring(0, kept) + "…" : "…" + word.substring(word.length() - kept);
  }

  private static List<String> longest(SearchName name, int most) {
    List<String> words = name.majorWords();
    return words.size() <= most ? words : words.subList(0, most);
  }

  /** At most so many: the first few, and the last. */
  private static List<String> outermost(List<String> words, int most) {
    if (words.size() <= most) {
      return words;
    }
    List<String> kept = new ArrayList<>(words.subList(0, most - 1));
    kept.add(words.get(words.size() - 1));
    return kept;
  }
}
