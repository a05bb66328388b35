package coref.model.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The word lists in this package's resources, which hold one group of words a line. */
public final class WordList {
  private WordList() {}

  /** From each word to the first of its line. */
  public static Map<String, String> synonyms(String resource) {
    Map<String, String> heads = new HashMap<>();
    lines(resource).forEach(line -> line.forEach(word -> heads.put(word, line.get(0))));
    return heads;
  }

  /** From each word to the label that starts its line. */
  public static Map<String, String> labelled(String resource) {
    Map<String, String> labels = new HashMap<>();
    for (List<String> line : lines(resource)) {
      line.subList(1, line.size()).forEach(word -> labels.put(word, line.get(0)));
    }
    return labels;
  }

  public static List<List<String>> lines(String resource) {
    try (InputStream in = WordList.class.getResourceAsStream("/coref/model/features/" + resource)) {
      return new String(in.readAllBytes(), UTF_8)
          .lines()
          .filter(line -> !line.startsWith("#"))
          .map(line -> List.of(line.split(" ")))
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
