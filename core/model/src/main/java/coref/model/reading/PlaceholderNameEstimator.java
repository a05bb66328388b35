package coref.model.reading;

import coref.model.features.AttributeKeys;
import coref.model.features.MentionReading;
import coref.model.features.ParsedName;
import coref.model.mentions.Mention;
import coref.model.text.RoleWords;
import coref.model.text.WordNormalizer;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the names that stand for nobody, such as "CURRENT OWNER" or "Inconnu", since no list has
 * every register's word. Such a name has many addresses and no usual one, and lacks birth dates,
 * identifiers and a legal form. A common name may look the same, but its words are in many other
 * names too. It needs no partition. See journal/names-that-stand-for-nobody.md.
 */
final class PlaceholderNameEstimator {
  private static final int MIN_CONTACTS = 12;

  /** For a company without any of the {@link RoleWords}, which is far more often a chain. */
  private static final int MIN_CONTACTS_OF_A_BRAND = 200;

  /** Nobody writes "Ltd" after a role, so a few such filings show a chain, however large. */
  private static final int MIN_LEGAL_FORMS = 2;

  /** The share of its mentions that may have one contact, or a code, or a legal form. */
  private static final double MAX_TIED_SHARE = 0.2;

  /**
   * A placeholder has this many contacts for each combination of the names that its words are in.
   */
  private static final int MIN_EXCESS = 2;

  /** An identifier has a digit, which tells it from a filler. */
  private record Use(long contact, List<String> keysWithDigits, boolean qualified) {}

  private record Name(List<String> words, List<Use> uses) {}

  private final Map<Long, Name> names = new HashMap<>();

  void survey(Mention mention) {
    ParsedName name = ParsedName.of(mention);
    if (name.isMissing()) {
      return;
    }
    Name seen =
        names.computeIfAbsent(name.hash(), hash -> new Name(name.words(), new ArrayList<>(1)));
    long contact = ContactPoint.of(new MentionReading(mention));
    List<String> keys = new ArrayList<>(0);
    mention
        .attrs()
        .forEach(
            (key, value) -> {
              if (WordNormalizer.hasDigit(value)) {
                keys.add(AttributeKeys.identity(key));
              }
            });
    seen.uses.add(new Use(contact, keys, name.qualifier() != null));
  }

  /** After the survey: their {@link ParsedName#hash}es. */
  Set<Long> placeholders(boolean person, Set<String> identifierKeys) {
    Map<String, Integer> namesByWord = new HashMap<>();
    names
        .values()
        .forEach(name -> name.words.forEach(word -> namesByWord.merge(word, 1, Integer::sum)));
    Set<Long> placeholders = new HashSet<>();
    names.forEach(
        (hash, name) -> {
          boolean mayBeBrand = !person && !RoleWords.anyIn(name.words);
          if (mayBeBrand && name.uses.stream().filter(Use::qualified).count() >= MIN_LEGAL_FORMS) {
            return;
          }
          int needed = mayBeBrand ? MIN_CONTACTS_OF_A_BRAND : MIN_CONTACTS;
          int contacts = name.uses.size() < needed ? 0 : scatteredContacts(name, identifierKeys);
          if (contacts >= needed
              && contacts
                  >= MIN_EXCESS
                      * name.words.stream()
                          .mapToDouble(namesByWord::get)
                          .reduce(1, (a, b) -> a * b)) {
            placeholders.add(hash);
          }
        });
    return placeholders;
  }

  /** How many distinct contacts the name has. 0 if anything shows that it is somebody's. */
  private static int scatteredContacts(Name name, Set<String> identifierKeys) {
    Long2IntOpenHashMap contacts = new Long2IntOpenHashMap();
    int identified = 0;
    for (Use use : name.uses) {
      contacts.addTo(use.contact, 1);
      boolean coded =
          use.keysWithDigits.stream()
              .anyMatch(key -> key.equals("birth_date") || identifierKeys.contains(key));
      identified += coded || use.qualified ? 1 : 0;
    }
    int without = contacts.remove(ContactPoint.NONE);
    int given = name.uses.size() - without;
    int commonest = contacts.values().intStream().max().orElse(0);
    boolean tied =
        identified > MAX_TIED_SHARE * name.uses.size() || commonest > MAX_TIED_SHARE * given;
    return tied || without > given ? 0 : contacts.size();
  }
}
