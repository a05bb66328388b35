package coref.query.names;

import coref.model.features.DeclaredNames;
import coref.model.features.MentionReading;
import coref.model.mentions.Mention;
import java.util.ArrayList;
import java.util.List;

/** A name as it was written. A revision may change the type of an entity's only mention. */
public record NameSpelling(Mention.Type type, String text) {
  /** A longer name is shown and found by its beginning. */
  public static final int MAX_LENGTH = 300;

  public static NameSpelling of(Mention mention) {
    return new NameSpelling(mention.type(), shorten(mention.name()));
  }

  /** All by which a mention is found: its name, and then the aliases that it declares. */
  public static List<NameSpelling> allOf(Mention mention) {
    return allOf(new MentionReading(mention));
  }

  public static List<NameSpelling> allOf(MentionReading reading) {
    Mention mention = reading.mention();
    List<NameSpelling> all = new ArrayList<>(1);
    all.add(of(mention));
    DeclaredNames.written(reading)
        .forEach(name -> all.add(new NameSpelling(mention.type(), shorten(name))));
    return all;
  }

  /** The distinct texts of {@link #allOf}. */
  public static List<String> textsOf(Mention mention) {
    return allOf(mention).stream().map(NameSpelling::text).distinct().toList();
  }

  public static String shorten(String name) {
    if (name.length() <= MAX_LENGTH) {
      return name;
    }
    boolean insidePair = Character.isLowSurrogate(name.charAt(MAX_LENGTH));
    return name.substring(0, insidePair ? MAX_LENGTH - 1 : MAX_LENGTH);
  }
}
