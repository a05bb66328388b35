package coref.inference.schema;

import static java.util.stream.Collectors.joining;

import coref.dataflow.codec.Hashes;
import coref.model.corrections.PartyComparison;
import coref.model.mentions.Mention;
import coref.model.mentions.PartyId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * What an erasure keeps of a party of a one-line filing, to know the party in a correction: the
 * length of its name (7 bits), a hash of the name (16), and a hash of its attributes and context
 * (8). That tells it from the few others of its filing, but many names fit. It is stored, so it
 * must never change. See journal/parties-of-a-filing.md.
 */
public record PartyFingerprint(int bits) {
  private static final int MAX_LENGTH = 127;
  private static final String LETTERS = "abcdefghijklmnopqrstuvwxyz ";

  public static PartyFingerprint of(String filing, Mention party) {
    long facts = Hashes.of(new TreeMap<>(party.attrs()) + "\n" + party.context());
    int name = nameBits(filing, PartyId.plainName(party.name()));
    return new PartyFingerprint((name << 8) | (int) (facts & 0xFF));
  }

  private static int nameBits(String filing, String plainName) {
    int hash = (int) (Hashes.of(Hashes.of(filing), Hashes.of(plainName)) & 0xFFFF);
    return (Math.min(plainName.length(), MAX_LENGTH) << 16) | hash;
  }

  /** The part that namesakes share. */
  public int nameBits() {
    return bits >>> 8;
  }

  /**
   * Whether the party's name is the erased one with a typo, or with a word or an initial more or
   * less. One or two in a thousand other names pass too, so this is no proof by itself.
   */
  public boolean fitsRespelling(String filing, Mention party) {
    String name = String.join(" ", PartyId.plainWords(party.name()));
    return name.length() < MAX_LENGTH
        && spellingsOf(name)
            .filter(other -> nameBits(filing, sortedWords(other)) == nameBits())
            .anyMatch(
                other -> PartyComparison.isRespelled(named(party, other), named(party, name)));
  }

  private static Stream<String> spellingsOf(String name) {
    List<String> spellings = new ArrayList<>();
    int[] letters = (LETTERS + name).codePoints().distinct().toArray();
    for (int at = 0; at <= name.length(); at++) {
      String head = name.substring(0, at);
      String tail = name.substring(at);
      String rest = tail.isEmpty() ? "" : tail.substring(1);
      boolean beginsWord = at == 0 || head.endsWith(" ");
      spellings.add(head + rest);
      if (!rest.isEmpty()) {
        spellings.add(head + rest.charAt(0) + tail.charAt(0) + rest.substring(1));
      }
      if (beginsWord) {
        spellings.add(head + (tail.contains(" ") ? tail.substring(tail.indexOf(' ') + 1) : ""));
      }
      for (int codePoint : letters) {
        String letter = Character.toString(codePoint);
        spellings.add(head + letter + tail);
        spellings.add(head + letter + rest);
        if (beginsWord) {
          spellings.add(head + letter + " " + tail);
        }
      }
    }
    return spellings.stream().filter(it -> !it.isBlank());
  }

  private static String sortedWords(String name) {
    return Arrays.stream(name.split(" ", -1))
        .filter(word -> !word.isEmpty())
        .sorted()
        .collect(joining(" "));
  }

  private static Mention named(Mention party, String name) {
    return new Mention(party.id(), null, party.type(), name, Map.of(), null, 0, Map.of());
  }
}
