package coref.tools.corpus.world;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStreamReader;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Properties;

/**
 * One of this package's property files. With {@code like = NAME} it takes what it lacks from NAME.
 */
final class WordResource {
  private final Properties properties = new Properties();

  WordResource(String name) {
    try (Reader in =
        new InputStreamReader(
            WordResource.class.getResourceAsStream(name + ".properties"), UTF_8)) {
      properties.load(in);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (has("like")) {
      new WordResource(text("like")).properties.forEach(properties::putIfAbsent);
    }
  }

  boolean has(String key) {
    return properties.containsKey(key);
  }

  String text(String key) {
    return properties.getProperty(key);
  }

  double share(String key) {
    return Double.parseDouble(text(key));
  }

  List<WordSpellings> words(String key) {
    return has(key) ? WordSpellings.list(text(key)) : List.of();
  }

  /**
   * The words under {@code key}, and those coined by {@code kind.coined} and {@code kind.parts}.
   */
  SkewedLexicon lexicon(String key, String kind) {
    return new SkewedLexicon(
        words(key), share(kind + ".coined"), SkewedLexicon.lists(text(kind + ".parts")));
  }
}
