package coref.tools.bench;

import coref.model.mentions.Mention;
import java.util.Locale;

/**
 * One request of an analyst.
 *
 * @param about the mention whose id or name is asked for; null when an entity is
 */
record BenchQuery(Kind kind, String path, Mention about) {
  enum Kind {
    MENTION,
    SEARCH,
    NARROWED_SEARCH,
    CROWDED_SEARCH,
    SIMILAR_SEARCH,
    MISSPELT_SEARCH,
    UNKNOWN_SEARCH,
    ENTITY,
    PROFILE,
    LINKS,
    HOTTEST_NAME,
    LARGEST_ENTITY;

    String label() {
      return name().toLowerCase(Locale.ROOT);
    }
  }
}
