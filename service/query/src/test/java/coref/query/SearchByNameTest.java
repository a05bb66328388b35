package coref.query;

import static coref.query.ScriptedCorpus.entity;
import static org.assertj.core.api.Assertions.assertThat;

import coref.model.mentions.Mention;
import coref.query.SnapshotReader.SearchHit;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class SearchByNameTest {
  private final ScriptedCorpus corpus = new ScriptedCorpus(8);

  @AfterEach
  void close() {
    corpus.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          COMPANY | I.B.M. Ltd         | IBM Ltd                     | 100
          COMPANY | I. B. M. Ltd       | IBM Ltd                     | 100
          COMPANY | B.B.C. Studios Ltd | BBC Studios Ltd             | 100
          COMPANY | Acme (U.K.) Ltd    | Acme UK Ltd                 | 100
          COMPANY | D.S.M. N.V.        | DSM NV                      | 100
          COMPANY | AT&T Inc           | ATT Inc                     | 100
          COMPANY | AT&T Inc           | A.T.&T. Inc                 | 100
          COMPANY | E.ON SE            | EON SE                      | 100
          COMPANY | B.2.B. Ltd         | B2B Ltd                     | 100
          COMPANY | М.Т.С.             | MTS                         | 100
          COMPANY | A & C Roofing      | C & A Roofing               | 100
          PERSON  | A.J. Okafor        | AJ Okafor                   | 100
          COMPANY | I.B.M. Ltd         | IBM Holdings Ltd            | 92
          COMPANY | Tesco Ltd          | Tesco Stores Ltd            | 92
          COMPANY | Tesco              | Royal Tesco Stores          | 84
          COMPANY | J Sainsbury plc    | J Sainsbury Stores plc      | 92
          COMPANY | 3M Ltd             | 3M Health Ltd               | 92
          PERSON  | Okafor             | Maria Okafor                | 92
          PERSON  | M. Okafor          | M. Ada Okafor               | 92
          PERSON  | J. Okafor          | Maria Okafor                | 0
          PERSON  | J.Okafor           | Maria A. Okafor             | 0
          """)
  void eachOfTwoNamesFindsTheOther(Mention.Type type, String one, String other, int score) {
    corpus.put(new Mention("a", null, type, one, Map.of(), null), entity(1));
    corpus.put(new Mention("b", null, type, other, Map.of(), null), entity(2));
    SnapshotReader reader = corpus.publish();
    for (String name : List.of(one, other)) {
      assertThat(
              reader
                  .search(new SearchRequest(name, null, Map.of(), 10, /* similar= */ true))
                  .join())
          .as(name)
          .map(SearchHit::score)
          .isEqualTo(score == 0 ? List.of(100) : List.of(100, score));
    }
  }
}
