package coref.query.names;

import static org.assertj.core.api.Assertions.assertThat;

import coref.model.codec.Hashes;
import coref.store.snapshot.FormatVersions;
import org.junit.jupiter.api.Test;

final class SearchTokenizerTest {
  @Test
  void aLetterThatIsNewerThanTheJvmIsALetter() {
    assertThat(SearchTokenizer.of("r" + Character.toString(0xA7C1) + "ka")).hasSize(1);
  }

  /**
   * Stored counts are taken back under the words that they were added under. If this fails, as it
   * may with another ICU, the directories of existing snapshots no longer match their mentions: the
   * new fingerprint makes a service rebuild them.
   */
  @Test
  void theWordsOfATextNeverChange() {
    long hash = Hashes.of(String.join(" ", SearchTokenizer.of("Großłęka Ельцин 邓晓兰 重庆市长安区 محمد")));
    for (int c = 0; c < 0x32400; c += 13) {
      hash =
          Hashes.of(
              hash, Hashes.of(String.join(" ", SearchTokenizer.of("a" + Character.toString(c)))));
    }
    assertThat(hash).isEqualTo(FormatVersions.CURRENT.words());
  }
}
