package coref.query.index;

import static org.assertj.core.api.Assertions.assertThat;

import coref.dataflow.codec.Hashes;
import coref.model.dates.FeedDateOrders;
import coref.model.features.AttributeValue;
import coref.model.mentions.Mention;
import java.util.Arrays;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class AttributeTermsTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          mandate      | MD-2019-0042               | md 2019 0042         | MD-2019-0052
          mandate      | UK-2019                    | uk2019               | FR-2019
          birth_date   | 19/04/1971                 | 1971-04-19T12:34:56Z | 1971-04-18
          birth_date   | 19/04/1971                 | 19710419103000       | 1972
          birth_date   | 09/04/1971                 | 1971-04              | 1971-09-05
          filingDate   | 1971-04-19                 | 19 April 1971        | 19 May 1971
          filingdate   | 2019-05-01                 | Wed 2019-05-01       | Thu 2019-05-02
          filing_date  | 24/09/19                   | 2019                 | 1919
          filing_date  | Q2 2019                    | 2019                 | 2019-02
          filing_date  | Q2 2019                    | q2-2019              | Q3 2019
          appointed_on | 19/04/1971                 | 1971                 | 1904
          appointed_on | 2019-1-11                  | 11 Jan 2019          | 2019-11-1
          appointed_on | 04/09/2019                 | 2019-04-09           | 09/04/2019
          fund         | Marine 2019                | MARINE-2019          | Marketing 2019
          phone        | +1 212 555 0147            | 555-0147             | +1 415 555 0147
          phone        | +1 212 555 0147            | (212) 555-0147 x12   | +91 212 555 0147
          phone        | +44 (0)113 496 0123        | 011 44 113 496 0123  | 0114 496 0123
          phone        | +44 0113 496 0123          | 1134960123.0         | 11349601230
          phone        | +39 06 1234 5678           | 390612345678         | 02 1234 5678
          phone        | 8 (495) 123-45-67          | +7 495 1234567       | +7 499 1234567
          phone        | 030/1234567 / 0171/7654321 | +49 30 1234567       | 040 1234567
          phone        | 01.23.45.67.00             | +33 1 23 45 67 00    | 01 23 45 67
          phone        | 123456 (daytime)           | 12 34 56             | 654321 (daytime)
          phone        | 4960123 (since 2019-05-01) | ٤٩٦٠١٢٣              | 20190501
          phone        | +44 (20) 7946 0958 (24/7)  | 020 7946 0958 9am-5pm | 020 7946 0958 247
          phone        | Tel 1: 0113 496 0123       | 0113 496 0123 (9-5)  | 0114 496 0123
          phone        | 1.134960123E9              | 0113 496 0123        | 1.13496E+09
          email        | Ann <a@x.org>, b@x.org     | mailto:a@x.org       | c@x.org
          email        | a@x.org / b@x.org (work)   | b@x.org              | work@x.org
          address      | 1 Penn Av N.W.             | 1 Penn Avenue Northwest | 1 Penn Av NE
          address      | 1 Lea Street               | 1 Lea St.            | 1 Lea Road
          address      | Flat 1, 23 High St         | flat 1/23 high street | Flat 12, 3 High St
          address      | Box 7, 114 55 Solna        | Box 7 11455 Solna    | Box 71 1455 Solna
          address      | 110 125th St, W.1 4AB      | 110 125TH ST W14AB   | 1101 25th St, W1 4AB
          address      | 7 Mill Rd; Leeds           | 7 Mill Rd, Leeds     | 7 Mill Rd, York
          address      | 12 North Ash Road          | 12 N. Ash Rd         | 12 Nash Road
          address      | 1 Weston Rd, U.S.A.        | 1 Weston Road USA    | 1 Won Rd USA
          address      | 1,200 Main St              | 1200 Main Street     | 1-200 Main St
          address      | PO Box 1 234               | P.O. Box 1234        | PO Box 12 34
          address      | Apt 101, 23 Mill Rd        | Apt101 23 Mill Rd    | Apt 10, 123 Mill Rd
          phone        | +7 916 0012345             | 001 23 45            | 101 23 45
          phone        | +370 612 34567             | 8 612 34567          | 7 612 34567
          phone        | +0113 496 4125             | +44 113 496 4125     | 0114 496 4125
          phone        | +90 212 123 45 67 / 0532 7654321 | 0212 1234567   | 0532 1234567
          email        | Work - a@x.org [old]       | Email a@x.org        | b a@x.org
          founding_date | 04/19/35                  | 1935                 | 1936
          expiry_date  | 04/19/35                   | 2035-04-19           | 2036
          case_no      | 3/2018                     | 3-2018               | 2018
          case_no      | 12/2019                    | 12 2019              | 2019/12
          start        | 24/09/18                   | 2018                 | 2024
          address      | 101-23 Mill Rd             | 101 23 MILL ROAD     | 10-123 Mill Rd
          address      | Acme, 101-23 W 45th Ave    | Acme 101/23 West 45th Av | Acme, 10-123 W 45th Ave
          address      | 7 Mill Rd, 190 000 St Ives | 7 Mill Rd 190000 St Ives | 7 Mill Rd 190001 St Ives
          phone        | 1-800-555-CARS             | +1 800 555 2277      | 1-800-555-BOAT
          phone        | (888) 555 cars (sales)     | 888.555.CARS         | (888) 555 boat
          phone        | 212-555-TAXI               | 555 8294             | 212-555-CABS
          phone        | 212-555-0147-FAX           | 212 555 0147         | 212 555 0329
          phone        | 234 567 home               | 234567               | 234 567 4663
          start        | 20180924                   | 2018-09              | 201809
          start        | 24-09-18                   | 24 Sep 2018          | 09-24-18
          start        | 24.09.18                   | 2018-09-24           | 2018-09-25
          address      | 120 U. S. Highway 9        | 120 US Hwy 9         | 120 U.K. Highway 9
          address      | 12 SV Road, U. S. A.       | 12 S V Rd USA        | 12 KV Road, USA
          address      | 12 N A St                  | 12 North A Street    | 12 S A St
          phone        | Tel1 0113 496 0123         | +44 113 496 0123     | 0114 496 0123
          phone        | 1) 0113 496 0123           | +44 113 496 0123     | 0114 496 0123
          educated_at  | Oxford 2000                | oxford, 2000         | Leeds 2000
          address      | 10 500 Jasper Avenue       | 10500 Jasper Ave     | 105-00 Jasper Ave
          address      | 3 N. S. C. Bose Road       | 3 NSC Bose Rd        | 3 N C Bose Rd
          phone        | 212\t555\t0147\t496 0123   | 555 0147             | 555 0148
          phone        | 0411 888 123 shop          | 0411 888 123         | 888 123 7467
          org          | Co-op Bank Ltd             | Coop Bank            | OP Bank
          region       | 山西                       | Shanxi               | 陕西
          city         | 苏州                       | 蘇 州                | 宿州
          city         | Suzhou                     | 苏州                 | 福州
          address      | 苏州市人民路5号            | 蘇州市 人民路 5 號   | 宿州市人民路5号
          org          | 华为技术有限公司           | 華為技術             | 华威技术有限公司
          org          | 滙豐銀行有限公司           | 汇丰银行             | 惠丰银行
          address      | 衞理道彩虹邨               | 卫理道彩虹村         | 伟理道彩虹村
          identifier   | 冀A12345                   | 冀 a-12345           | 吉A12345
          address      | Suzhou Shi Renmin Lu 5 Hao | 苏州市人民路5号 | 福州市人民路5号
          address      | Sinsa-dong 12              | 신사동 12            | 신수동 12
          address      | 恩施市航空路9号            | Enshi Shi Hangkong Lu 9 Hao | 恩施市航空路8号
          address      | 重慶市長江路5號            | 重 庆 市 长江路 5号  | 崇庆市长江路5号
          identifier   | Ji A12345                  | 冀A12345             | 京A12345
          city         | 重慶                       | Chongqing            | 崇庆
          city         | Chengdu                    | 成都                 | 承德
          region       | 陕西                       | Shaanxi              | Shanxi
          org          | 厦门银行股份有限公司       | Xiamen Yinhang       | 沙门银行
          occupation   | 董事长                     | dongshizhang         | 总经理
          address      | Teheran-ro 152             | 테헤란로 152         | 테헤란로 15
          address      | 종로구 을지로 3            | Jongno-gu Eulji-ro 3 | Jongno-gu Eulji-ro 4
          address      | 종로구 을지로 3            | jonglogu euljilo 3   | 종노구 을지로 3
          region       | 경상북도 백암              | Gyeongsangbuk-do Baegam | Gyeongsangnam-do Baegam
          city         | Mokpo Gangneung Sillim     | 목포 강릉 신림       | 목포 강릉 신촌
          national_id  | 048151623 [DK/CVR]         | 48151623             | 48151624
          identifier   | 48151623 [DK/CVR]          | 48151623 [Denmark]   | 48151623 [CZ]
          identifier   | 48151623                   | 48151623 [CZ]        | 48151624 [CZ]
          identifier   | D1234567 [US-CA]           | D1234567 [US]        | D1234567 [US-NY]
          identifier   | D1234567 [US]              | D1234567 [US-CA]     | D1234567 [MX]
          identifier   | 048219?                    | 48219                | 48218
          licence      | D1234567 [US-CA]           | d 1234567            | D1234568
          associates   | 王伟; 李娜                 | Li Na                | 王威
          """)
  void aValueIsFoundByAnotherSpellingAndNotByAnotherValue(
      String key, String stored, String same, String other) {
    assertThat(finds(key, stored, stored, Set.of())).isTrue();
    assertThat(finds(key, stored, same, Set.of())).isTrue();
    assertThat(finds(key, stored, other, Set.of())).isFalse();
  }

  @ParameterizedTest
  @CsvSource({
    "MONTH, 04/09/1971, 1971-04-09, 1971-09-04",
    "MONTH, 04/09/1971, 1971-04, 1971-09",
    "MONTH, 1971-04-09, 4-9-1971, 9-4-1971",
    "DAY, 04/09/71, 1971-09-04, 1971-04-09",
    "YYMMDD, 710409, 1971-04-09, 1971-09-04"
  })
  void aDateIsReadInTheLearnedLayout(String layout, String stored, String same, String other) {
    String unused = layout.equals("DAY") ? "MONTH" : "DAY";
    Set<String> layouts = Set.of(layout, FeedDateOrders.ruledOut(unused, Hashes.of("feed")));
    assertThat(finds("dob", stored, stored, layouts)).isTrue();
    assertThat(finds("dob", stored, same, layouts)).isTrue();
    assertThat(finds("dob", stored, other, layouts)).isFalse();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          stake      | 1.5        | 1,5         | 15
          region     | 陕西       | 陝西        | 山西
          city       | 苏州       | 蘇州        | 宿州
          balance    | -1000      | -1,000.00   | 1000
          email      | a.b@x.org  | A.B@X.org   | ab@x.org
          birth_date | 1971-04-19 | 19/04/1971  | 1971
          """)
  void aProfileFoldsOnlySpellings(String key, String value, String same, String other) {
    assertThat(new AttributeValue(key, value).exactForm())
        .isEqualTo(new AttributeValue(key, same).exactForm())
        .isNotEqualTo(new AttributeValue(key, other).exactForm());
  }

  @ParameterizedTest
  @CsvSource({"phone", "email", "address", "filing_date"})
  @Timeout(20)
  void aValueOfAMegabyteIsReadInLittleTime(String key) {
    assertThat(AttributeTerms.indexed(Map.of(key, "1a 1".repeat(250_000)))).isNotEmpty();
  }

  /** The key is stored in another spelling than it is sought in. */
  private static boolean finds(String key, String stored, String sought, Set<String> layouts) {
    Map<String, String> attrs = Map.of(key.replace("_", ""), stored);
    long[] indexed =
        AttributeTerms.indexed(
            new Mention("feed:1", null, Mention.Type.PERSON, "Al Bo", attrs, null));
    return AttributeTerms.required(Map.of(key, sought), layouts).conditions().stream()
        .allMatch(
            it -> it.count(term -> Arrays.stream(indexed).filter(own -> own == term).count()) > 0);
  }
}
