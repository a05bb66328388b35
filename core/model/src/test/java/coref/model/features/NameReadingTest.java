package coref.model.features;

import static org.assertj.core.api.Assertions.assertThat;

import coref.model.mentions.Mention;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NameReadingTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Apex LLC, Series 12              | apex series 12          | llc
          Apex, LLC, Series B              | apex series b           | llc
          Apex LLC - Series 4              | apex series 4           | llc
          Apex LLC Series Y                | apex series y           | llc
          Apex Ltd (No. 2)                 | apex no 2               | ltd
          Apex Ltd (2019-1)                | apex 2019 1             | ltd
          Apex Funds plc, Euro Bond Fund   | apex funds euro bond fund | plc
          Apex Funds plc - Japan Equity    | apex funds japan equity | plc
          Apex Fund A L.P.                 | apex fund a             | lp
          Apex Fund A, L.P.                | apex fund a             | lp
          APEX FUND A L P                  | apex fund a             | lp
          Apex Holding A S.A.              | apex holdings a         | sa
          Apex Fund I S.à r.l.             | apex fund 1             | sarl
          Apex Funding XLIV Ltd            | apex funding 44         | ltd
          Apex U.S.A. Inc                  | apex usa                | inc
          Apex B.V., Den Haag, NL          | apex                    | bv
          Apex Ltd, 12 High Street         | apex                    | ltd
          Apex Ltd (01234567)              | apex                    | ltd
          Apex SIA (LV)                    | apex                    | sia
          ㈱ミナトラ                        | minatora                | kk
          ミナトラ（株）                     | minatora                | kk
          有限会社ミナトラ                   | minatora                | ltd
          주식회사 한성                      | han seong               | kk
          (주)한성                          | han seong               | kk
          德西有限公司                       | de xi                   | ltd
          شركة نجم ذ.م.م                    | njm                     | llc
          شركة نجم ذات مسؤولية محدودة        | njm                     | llc
          شركة نجم المحدودة                  | njm                     | ltd
          שמש בע"מ                          | shmsh                   | ltd
          บริษัท นานา จำกัด                    | nana                    | ltd
          ТОО Восток                        | vostok                  | llc
          Открытое акционерное общество Восток | vostok               | jsc
          Общество с ограниченной ответственностью Восток | vostok    | llc
          Товариство з обмеженою відповідальністю Нова | nova         | llc
          Νίκη Α.Ε.                         | nike                    | sa
          PT Apex Tbk                      | apex                    | tbk
          PT. Apex                         | apex                    | tbk
          S.C. Apex S.R.L.                 | apex                    | srl
          Công ty Cổ phần Apex             | apex                    | jsc
          Công ty TNHH MTV Apex            | apex                    | llc
          Oy Apex Ab                       | apex                    | oy
          SAS Apex                         | apex                    | sas
          SAS Institute Inc                | sas institute           | inc
          SAS Institute, Inc.              | sas institute           | inc
          Apex N,V.                        | apex                    | nv
          Apex B.V., D                     | apex                    | bv
          Apex NA Inc                      | apex na                 | inc
          Apex Ltd (B)                     | apex b                  | ltd
          Apex Trust plc - Japan Growth    | apex trust japan growth | plc
          Apex Equity Ltd, Leeds           | apex equity             | ltd
          Apex Inc, a Delaware holding corporation | apex            | inc
          M/s Apex Pvt. Ltd.               | apex                    | ltd
          Apex Limited Liability Comp      | apex                    | llc
          Apex Sp. z o.o.                  | apex                    | spzoo
          Smith &amp; Sons Ltd             | smith sons              | ltd
          """)
  void aCompanysNameIsWholeWithoutItsLegalFormAndTown(String text, String words, String form) {
    ParsedName name = read(text, Mention.Type.COMPANY);
    assertThat(String.join(" ", name.words())).isEqualTo(words);
    assertThat(name.qualifier()).isEqualTo(form);
    assertThat(name.shape()).isEqualTo(ParsedName.NameForm.COMPLETE);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          Ann Lee, CPA            | ann lee
          ANN LEE, CPA, MBA       | ann lee
          Ann Lee, M.D.           | ann lee
          Ann Lee Ph.D.           | ann lee
          Ann Lee, Ph. D.         | ann lee
          Ann Lee (FCA)           | ann lee
          Lee, Ann, R.N.          | ann lee
          Ann Lee, MCIPS, BArch   | ann lee
          Ann Lee, M.A.           | ann lee
          Ann Lee, Trustee        | ann lee
          Garcia Lopez, M.A.      | m a garcia lopez
          Van Dyke, J.D.          | j d dyke
          Ann Lee, B.Sc. (Hons)   | ann lee
          Ann Lee, P.Eng., CFP®   | ann lee
          Lee CPA, Ann            | ann lee
          Garcia Lopez, XIMENA    | ximena garcia lopez
          Lee, M.D.               | m d lee
          Garcia Lopez, Ana       | ana garcia lopez
          Nguyen Van, Ba          | ba nguyen van
          Ann NULL Lee            | ann lee
          ANN NULL LEE            | ann lee
          Ann None Lee            | ann lee
          Lee, Ann \\N            | ann lee
          Ann nan Lee             | ann lee
          Ann Null                | ann null
          ANN NULL                | ann null
          wang nan                | wang nan
          Li Na Wang              | li na wang
          Jos&#233; O&#x27;Neil   | jose oneil
          Jos&amp;eacute; Lee     | jose lee
          JosÃ© MÃ¼ller           | jose muller
          Å\u0081ukasz Å½ak       | lukasz zak
          JOSÉ’S LEE              | joses lee
          김민수                   | minsu kim
          남궁민수                 | minsu namgoong
          歐陽修                   | xiu ouyang
          王 小明                  | xiaoming wang
          राहुल शर्मा                | rahul sharma
          संजय चन्द्र                 | sanjay chandra
          Елена Алексеева         | yelena alekseyeva
          キョウコ ハットリ          | kyouko hattori
          علي حسن                 | aly hsn
          """)
  void aPersonsNameIsReadWithoutWhatIsNoPartOfIt(String text, String words) {
    assertThat(String.join(" ", read(text, Mention.Type.PERSON).words())).isEqualTo(words);
  }

  private static ParsedName read(String text, Mention.Type type) {
    return ParsedName.of(new Mention("m", null, type, text, Map.of(), null));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          PERSON  | Patrick Noon c/o Rose Vale          | Patrick Noon
          PERSON  | NOON, PATRICK C/O VALE, ROSE        | NOON, PATRICK
          PERSON  | Patrick Noon (care of Rose Vale)    | Patrick Noon
          PERSON  | Noon, Attn: Rose Vale               | Noon
          PERSON  | PATRICK NOON ITF ROSE VALE          | PATRICK NOON
          PERSON  | PATRICK NOON % ROSE VALE            | PATRICK NOON
          PERSON  | Hans Roth z.Hd. Eva Kern            | Hans Roth
          PERSON  | Hans Roth z.H. Eva Kern             | Hans Roth
          PERSON  | HANS ROTH Z.H. EVA KERN             | HANS ROTH
          PERSON  | Hans Roth bei Eva Kern              | Hans Roth
          PERSON  | Ole Berg v/ Eva Lund                | Ole Berg
          PERSON  | Ole Berg Att: Eva Lund              | Ole Berg
          PERSON  | Patrick Noon c/oRose Vale           | Patrick Noon
          PERSON  | PATRICK NOON %ROSE VALE             | PATRICK NOON
          PERSON  | PATRICK NOON C/0 ROSE VALE          | PATRICK NOON
          PERSON  | PATRICK NOON CO ROSE VALE           | PATRICK NOON
          PERSON  | Patrick Noon by Rose Vale           | Patrick Noon
          PERSON  | Ram Kumar S/O Shyam Lal             | Ram Kumar
          PERSON  | Al Bo c/o Rose Vale aka Rose Quill  | Al Bo
          PERSON  | c/o Rose Vale                       | Unknown
          PERSON  | Unknown c/o Rose Vale               | Unknown
          PERSON  | Patrick Noon per Rose Vale          | Patrick Noon
          PERSON  | PATRICK NOON C O ROSE VALE          | PATRICK NOON
          PERSON  | Patrick Noon/c/o Rose Vale          | Patrick Noon
          PERSON  | Patrick Noon / c/o/Rose Vale        | Patrick Noon
          COMPANY | Apex Ltd per Nadir Ltd              | Apex Ltd
          COMPANY | APEX LTD C O NADIR LTD              | APEX LTD
          COMPANY | Apex/c/o Nadir Ltd                  | Apex
          COMPANY | Apex c/o Nadir Ltd                  | Apex
          PERSON  | Patrick Noon ATF Vale Family Trust  | Patrick Noon
          COMPANY | Apex Trading care of Nadir Ltd      | Apex Trading
          COMPANY | APEX TRADING - ATTENTION ROSE VALE  | APEX TRADING
          """)
  void aNameEndsWhereSomebodyElseIsIntroduced(Mention.Type type, String written, String own) {
    Features features = Features.of(new Mention("a", null, type, written, Map.of(), null));
    assertThat(features.name()).isEqualTo(parsed(type, own));
    assertThat(features.otherNames()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "COMPANY, Home Care of Texas Inc",
    "COMPANY, APEX A/C REPAIR",
    "COMPANY, 100 % Pure Juice Ltd",
    "COMPANY, C/O Berlin Foundation",
    "COMPANY, The trustee for Aurora Income Trust",
    "COMPANY, Apex Pty Ltd ATF Vale Family Trust",
    "COMPANY, Apex Ltd as trustee for Aurora Income Trust",
    "COMPANY, Child-Care of Ohio",
    "COMPANY, Nordisk Kabel A/S Holding Nord",
    "COMPANY, Pay per View Ltd",
    "COMPANY, Homes by Design Ltd",
    "COMPANY, Heating/A/C Repair Ltd",
    "PERSON, Karl Johan Per Erik Olsen",
    "PERSON, KARL JOHAN PER OLSEN",
    "PERSON, ANA PAULA C O SILVA",
    "PERSON, Maria Fao Lima",
    "PERSON, Ana Paula C.O. Silva",
    "PERSON, T.A.V. Jansen",
    "PERSON, Jan T.A.V. de Vries",
    "PERSON, Dr Anna Bei Li Wang",
    "PERSON, MARIA TERESA CO TAN",
    "PERSON, John C.O. Smith"
  })
  void aMarkerMayBeAPartOfAName(Mention.Type type, String name) {
    assertThat(ThirdParties.cut(name, type)).isEqualTo(name);
  }

  /** The first of each pair has letters of another script. */
  @ParameterizedTest
  @CsvSource({
    "Окcана Cоpокіна, Оксана Сорокіна",
    "Tapаc Kpaвчyк, Тарас Кравчук",
    "HИHA BЛACOBA, НИНА ВЛАСОВА",
    "BEPA COKOЛOBA, ВЕРА СОКОЛОВА",
    "Рeter Соllins, Peter Collins",
    "ΓIΩPΓOΣ ΠAΠΠAΣ, ΓΙΩΡΓΟΣ ΠΑΠΠΑΣ"
  })
  void aWordOfMixedScriptsIsReadAsItLooks(String mixed, String clean) {
    assertThat(mixed).isNotEqualTo(clean);
    assertThat(parsed(Mention.Type.PERSON, mixed)).isEqualTo(parsed(Mention.Type.PERSON, clean));
  }

  private static ParsedName parsed(Mention.Type type, String name) {
    return ParsedName.of(new Mention("a", null, type, name, Map.of(), null));
  }

  @Test
  void aWeakAliasIsSearchableAndNoEvidence() {
    Mention mention =
        new Mention("a", null, Mention.Type.PERSON, "Al Bo", Map.of("weak_alias", "Lefty"), null);
    assertThat(DeclaredNames.written(mention)).containsExactly("Lefty");
    assertThat(Features.of(mention).fields()).isEmpty();
    assertThat(Features.of(mention).otherNames()).isEmpty();
  }
}
