package coref.query.names;

import coref.model.features.NameWords;
import coref.model.text.Romanization;
import coref.model.text.WordNormalizer;
import java.util.ArrayList;
import java.util.List;

/**
 * How a whole name sounds, whatever its spaces, abbreviations and romanization. Each form starts
 * where it sorts first, so that it is the same with the family name in front or behind.
 *
 * @param consonants alike for "Mohammed Al-Khatib" and the Arabic script's "mhmd al khtyb"
 * @param syllables also tells where the vowels are, and so divides the names of the same consonants
 */
public record NameSound(String consonants, String syllables) {
  /**
   * With its particles, and also without them. A name with digits also has one as it is written.
   */
  static List<NameSound> of(SearchName name) {
    StringBuilder all = new StringBuilder();
    StringBuilder bare = new StringBuilder();
    StringBuilder numbered = new StringBuilder();
    List<String> words = name.words();
    for (int i = 0; i < words.size(); i++) {
      String word = words.get(i);
      if (name.majorWords().contains(word)) {
        String full = NameWords.writtenOut(word);
        all.append(full);
        numbered.append(word);
        bare.append(NameWords.isParticle(word) ? "" : full);
      } else if (isLetter(words, i) && (isLetter(words, i - 1) || isLetter(words, i + 1))) {
        all.append(word); // "A.B.C." may be written "ABC".
        numbered.append(word);
      } else if (hasDigit(words, i) && !hasDigit(words, i - 1) && !hasDigit(words, i + 1)) {
        numbered.append(word); // "7 Eleven" may be written "7Eleven", but "9-11" is not 911.
      } else if (i == 0 && word.length() == 2 && hasDigit(words, 1)) {
        numbered.append(word); // In "AB 12" it is no legal form.
      }
    }
    if (!WordNormalizer.hasDigit(numbered.toString())) {
      numbered.setLength(0);
    }
    List<NameSound> sounds = new ArrayList<>(2);
    if (!all.isEmpty() && all.chars().allMatch(NameSound::isLetterOrDigit)) {
      sounds.add(ofLetters(all.toString()));
      for (StringBuilder letters : List.of(bare, numbered)) {
        if (!letters.isEmpty() && letters.compareTo(all) != 0) {
          NameSound other = ofLetters(letters.toString());
          if (!sounds.contains(other)) {
            sounds.add(other);
          }
        }
      }
    }
    return sounds;
  }

  private static boolean isLetterOrDigit(int c) {
    return (c >= 'a' && c <= 'z') || (c >= '0' && c <= '9');
  }

  private static boolean isLetter(List<String> words, int at) {
    return at >= 0 && at < words.size() && words.get(at).length() == 1;
  }

  private static boolean hasDigit(List<String> words, int at) {
    return at >= 0 && at < words.size() && WordNormalizer.hasDigit(words.get(at));
  }

  private static NameSound ofLetters(String letters) {
    // An "h" at the end is silent, and any word may come last.
    String folded = Romanization.fold(letters).replace('h', 'a');
    StringBuilder consonants = new StringBuilder(folded.length());
    for (int i = 0; i < folded.length(); i++) {
      char sound = folded.charAt(i);
      // "f" also stands for "w", which may be a vowel. "c" stands for "j", which may be a "g".
      if (sound != 'a' && sound != 'f') {
        consonants.append(sound == 'c' ? 'k' : sound);
      }
    }
    return new NameSound(asRing(consonants.toString()), asRing(folded));
  }

  /** Without repeated letters, and rotated to where it sorts first. */
  private static String asRing(String text) {
    StringBuilder once = new StringBuilder(text.length());
    for (int i = 0; i < text.length(); i++) {
      char c = text.charAt(i);
      if (c <= '9' || c != text.charAt(i + 1 == text.length() ? 0 : i + 1)) {
        once.append(c);
      }
    }
    int length = once.length();
    String twice = once.append(once).toString();
    int first = 0;
    for (int start = 1; start < length; start++) {
      int same = 0;
      while (same < length - 1 && twice.charAt(start + same) == twice.charAt(first + same)) {
        same++;
      }
      first = twice.charAt(start + same) < twice.charAt(first + same) ? start : first;
    }
    return length == 0 && !text.isEmpty()
        ? text.substring(0, 1)
        : twice.substring(first, first + length);
  }
}
