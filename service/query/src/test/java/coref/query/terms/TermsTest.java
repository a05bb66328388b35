package coref.query.terms;

import static org.assertj.core.api.Assertions.assertThat;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.model.features.AttributeKey;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class TermsTest {
  private static final List<String> FORMS =
      List.of(
          ("1971 197104 19710409 19710410 197105 1972 197204 19720409 1699 1700 17000101 2211"
                  + " 22111231 2212 197100 197113 19710400 19710432 197 19710 0000 leeds")
              .split(" "));

  private static long[] terms(String key, String... forms) {
    return Stream.of(forms).mapToLong(it -> Terms.of(AttributeKey.of(key).hash(), it)).toArray();
  }

  private static long[] allTerms() {
    return Stream.of("filed", "appointed", "birth_date", "postcode", "appointed_by")
        .flatMapToLong(key -> LongStream.of(terms(key, FORMS.toArray(String[]::new))))
        .toArray();
  }

  @Test
  void eachFormOfEachKeyHasATermOfItsOwn() {
    assertThat(allTerms()).doesNotHaveDuplicates().doesNotContain(Terms.NONE);
  }

  @Test
  void aDateWithItsMonthAndYearIsOneEntry() {
    assertThat(Terms.fold(terms("filed", "1971", "197104", "19710409"))).hasSize(1);
    assertThat(Terms.fold(terms("filed", "1971", "197104"))).hasSize(1);
    assertThat(Terms.fold(terms("filed", "197104", "19710409"))).hasSize(2);
    assertThat(Terms.fold(terms("filed", "1971", "19710409"))).hasSize(2);
  }

  @Test
  void theEntriesOfAnyThreeFormsStandForJustThose() {
    long[] sought = allTerms();
    for (String first : FORMS) {
      for (String second : FORMS) {
        for (String third : FORMS) {
          long[] terms = terms("filed", first, second, third);
          long[] entries = Terms.fold(terms);
          LongList unfolded = new LongArrayList();
          LongStream.of(entries).forEach(entry -> Terms.forEachTerm(entry, unfolded::add));
          assertThat(unfolded.toLongArray()).containsExactlyInAnyOrder(terms);

          LongList covered = new LongArrayList();
          for (long entry : entries) {
            LongStream.of(sought)
                .filter(term -> Terms.isDate(term) ? Terms.coversDate(entry, term) : entry == term)
                .forEach(covered::add);
          }
          assertThat(covered.toLongArray()).containsExactlyInAnyOrder(terms);
        }
      }
    }
  }

  @Test
  void entriesOfEveryKindAreReadAsTheyWereWritten() {
    long searchable = Terms.searchable(7, "a1");
    long[] entries =
        LongStream.concat(
                LongStream.of(Terms.fold(allTerms())),
                LongStream.of(searchable, searchable | Terms.BY_SOUND))
            .toArray();
    ByteWriter out = new ByteWriter();
    TermCodec writer = new TermCodec();
    for (int i = 0; i < entries.length; i++) {
      writer.write(entries[i], i % 3 == 0, out);
    }

    ByteReader in = new ByteReader(out.toBytes());
    TermCodec reader = new TermCodec();
    for (int i = 0; i < entries.length; i++) {
      assertThat(reader.read(in)).isEqualTo(entries[i]);
      assertThat(reader.flag()).isEqualTo(i % 3 == 0);
    }
    assertThat(in.hasMore()).isFalse();
  }
}
