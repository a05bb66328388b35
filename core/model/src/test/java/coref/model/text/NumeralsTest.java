package coref.model.text;

import static org.assertj.core.api.Assertions.assertThat;

import com.ibm.icu.text.RuleBasedNumberFormat;
import com.ibm.icu.util.ULocale;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class NumeralsTest {
  /** Asking ICU would cost each process most of a second, so its answers are kept in a list. */
  @Test
  void theListHasWhatIcuSpells() throws IOException {
    List<RuleBasedNumberFormat> languages =
        Stream.of("en", "de", "nl", "fr", "es", "pt", "it", "sv", "da", "nb", "pl", "ru", "tr")
            .map(tag -> new RuleBasedNumberFormat(new ULocale(tag), RuleBasedNumberFormat.SPELLOUT))
            .toList();
    Set<String> seen = new HashSet<>();
    List<String> lines = new ArrayList<>();
    for (int number = 1; number <= 100; number++) {
      Set<String> words = new TreeSet<>();
      for (RuleBasedNumberFormat language : languages) {
        for (String rules : language.getRuleSetNames()) {
          List<String> spelled = WordNormalizer.of(language.format(number, rules), 2);
          if (rules.matches("%spellout-(numbering|ordinal(-masculine|-feminine|-neuter|-[rs])?)")
              && spelled.size() == 1
              && spelled.get(0).length() > 3
              && seen.add(spelled.get(0))) {
            words.add(spelled.get(0));
          }
        }
      }
      lines.add(number + " " + String.join(" ", words));
    }
    Files.write(Path.of("target", "numerals.txt"), lines);
    assertThat(WordList.lines("numerals.txt").stream().map(line -> String.join(" ", line)))
        .as("the lines of target/numerals.txt")
        .containsExactlyElementsOf(lines);
  }
}
