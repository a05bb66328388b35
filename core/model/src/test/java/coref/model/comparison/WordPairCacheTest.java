package coref.model.comparison;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

final class WordPairCacheTest {
  /** Among them words too long for a code, and words with digits. */
  private static final List<String> WORDS =
      List.of(
          "j",
          "jon",
          "john",
          "joan",
          "maria",
          "mario",
          "meier",
          "meyer",
          "spv2",
          "spv3",
          "konstantinos",
          "konstantinas",
          "akonstantinos",
          "bkonstantinos",
          "akonstantinas");

  @Test
  void aPairComparesAsItDoesWithoutTheCacheUnderAnyNumberOfVocabularies() {
    SplittableRandom random = new SplittableRandom(1);
    List<NameVocabulary> vocabularies = new ArrayList<>();
    for (int i = 0; i < 20; i++) {
      IdfTable table = new IdfTable();
      WORDS.stream()
          .filter(word -> random.nextBoolean())
          .forEach(word -> table.put(NameVocabulary.word(word), 5));
      vocabularies.add(new NameVocabulary(i % 4 > 0, table));
    }

    for (int i = 0; i < 200_000; i++) {
      // At first all vocabularies have a number, and later they do not.
      NameVocabulary vocabulary = vocabularies.get(random.nextInt(1 + i / 10_000));
      String word = WORDS.get(random.nextInt(WORDS.size()));
      String other = WORDS.get(random.nextInt(WORDS.size()));
      ComparisonLevel cached =
          WordPairCache.get()
              .compare(
                  word, WordPairCache.code(word), other, WordPairCache.code(other), vocabulary);

      assertThat(cached)
          .as("%s and %s", word, other)
          .isEqualTo(WordComparison.inNames(word, other, true, vocabulary));
    }
  }

  @Test
  void onlyEqualWordsShareACode() {
    assertThat(WORDS.stream().map(WordPairCache::code).filter(it -> it != WordPairCache.NO_CODE))
        .hasSize(10)
        .doesNotHaveDuplicates();
  }
}
