package coref.model.corrections;

import static org.assertj.core.api.Assertions.assertThat;

import coref.model.mentions.Mention;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class PartyComparisonTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          PERSON  | Jonh Smiht                        | John Smith
          PERSON  | SMITH, Robert A.                  | Dr Bob Smith
          PERSON  | J. Smith/city=York                | John Smith/city=Hull
          PERSON  | Иван Петров                       | Ivan Petrov
          PERSON  | Ann Lee/zip=LS1                   | Ann Marsh/zip=LS1
          PERSON  | Ann Lee/dob=1971-04-09/zip=LS1    | Ann Marsh/dob=1971-04-09/zip=YO2
          PERSON  | Ann Lee/address=1 Mill St/city=A  | Ann Lee/address=9 High Rd/city=B
          PERSON  | Ann Lee/dob=1971-04-09            | Ann Lee/dob=1984-11-23
          PERSON  | Ann Lee/ssn=078-05-1121           | Tom Orr/ssn=078051121
          PERSON  | 陈刚                              | 陳 剛
          PERSON  | 王小明/address=1 Mill St          | 王小朋/address=1 Mill St
          PERSON  | Ann Lee/zip=A1/title=Miss/at=2020-01-01 | Ann Marsh/zip=A1/title=Mrs/at=2026-12-01
          PERSON  | Ann Lee/email=lee@x.org           | Ann Marsh/email=marsh@x.org
          PERSON  | Ann Lee/dob=1971-04-09/zip=LS1    | Ann Lee/dob=1971-09-04/zip=YO2
          COMPANY | Quill Ltd/email=a@q.org           | Nib plc/email=a@q.org; b@n.org
          COMPANY | Quill Ltd/address_line_1=1 Mill St| Nib plc/address_line_1=1 Mill St
          PERSON  | 王小敏/city=Seoul                 | 王小明/city=Seoul
          PERSON  | 김민슈                            | 김민수
          PERSON  | Ann Lee/email=A.Lee2@x.org        | Ann Marsh/email=amarsh2@x.org
          PERSON  | Ann Lee/zip=A1/updated_by=tom     | Ann Marsh/zip=A1/updated_by=sue
          PERSON  | Ann Lee/address=1 Mill St | Ann Marsh/address=1 Mill St/business_address=2 Quay
          COMPANY | Quill/address=1 A/mailing_address=Box 1 | Nib/address=1 A/mailing_address=Box 7
          COMPANY | Quill/address_1=Unit 1/zip=LS1    | Nib/address_1=Unit 1/zip=LS1
          COMPANY | Quill/registered_office_address=1 A | Nib/registered_office_address=1 A
          PERSON  | Jhon Smith/address=1 Mill St      | John Smith/address=9 High Rd
          PERSON  | Yevgeniy Chaikovsky/zip=LS1       | Evgeny Tchaikovski/zip=YO2
          PERSON  | Mark Lee/dob=1971-04-09           | Mary Lee/dob=1971-04-09
          PERSON  | John Smiht/email=john.smiht@x.org | John Smith/email=john.smith@x.org
          PERSON  | John Lee/email=lee@x.org/dob=1971-04-09 | John Orr/email=orr@x.org/dob=1971-04-09
          PERSON  | 李丽/address=1 Mill St            | 李莉/address=1 Mill St
          PERSON  | 王小丽                            | 王小莉
          PERSON  | 王小明/zip=LS1                    | 小明 王/zip=YO2
          PERSON  | Jon Smith                         | John Smith
          PERSON  | Ann Lee                           | Anna Lee
          PERSON  | Steven Lee                        | Stephen Lee
          COMPANY | Acne Ltd                          | Acme Ltd
          PERSON  | Unknown                           | Ann Lee
          COMPANY | Quill Ltd/city=York               | Quill Holdings Limited/city=Hull
          COMPANY | Quill Ltd/company_number=04471123 | Nib plc/company_number=04471123
          COMPANY | Quill Ltd/number=SC447112/city=A  | Nib plc/number=SC447112/city=B
          COMPANY | Quill Ltd/address=1 Mill St       | Nib plc/address=1 Mill Street
          COMPANY | Quill/crn=04471123/status=active  | Quill/crn=09920417/status=active
          COMPANY | Quill/crn=451287                  | Quill/crn=SC451287
          PERSON  | Ann Lee/ssn=078-05-1121           | Ann Lee/ssn=219-44-9035
          PERSON  | Ann Lee/zip=A1/phone_updated=2020-03-14 | Ann Marsh/zip=A1/phone_updated=2026-12-01
          PERSON  | John M Smith/zip=LS1              | Smith John Michael/zip=YO2
          PERSON  | Mr Jane Orr/dob=1971-04-09        | Mrs Jane Orr/dob=1971-04-09
          PERSON  | Ann Lee/gender=M                  | Ann Lee/gender=F
          COMPANY | Apex Ltd/street=1 A               | Apex plc/street=2 B
          COMPANY | Quill/vat=GB447112390             | Nib/vat=GB447112390
          COMPANY | Quill/vat=GB447112390             | Nib/vat=447 1123 90
          COMPANY | Quill Ltd/crn=04471123/vat=GB447112390 | Quill plc/crn=04471123/vat=GB902817354
          COMPANY | Quill Timbre/crn=04471123/ein=551209471 | Quill Timber/crn=09920417/ein=551209471
          COMPANY | Quill/crn=04471123/vat_number=BE0447112390 | Nib/crn=04471123/vat_number=0447.112.390
          COMPANY | Quill/street=1 A/founded=1971-04-09 | Nib/street=1 A/founded=9 April 1971
          COMPANY | Quill/street=1 A/founded=1971-04-19 | Nib/street=1 A/founded=04-19-1971
          COMPANY | Quill/street=1 A/founded=1971-04-09 | Nib/street=1 A/founded=04-09-1971
          COMPANY | Quill/street=1 A/founded=1971-04-09 | Nib/street=1 A/founded=April 1971
          COMPANY | Quill/crn=04471123/incorporation_date=1971 | Nib/crn=04471123/incorporation_date=1971-04-09
          PERSON  | John Smith/street=1 A             | John Smith Jr/street=1 A
          PERSON  | S R Patel/street=1 A              | Patel SR/street=2 B
          PERSON  | John Smith/street=1 A/dob=1981-11-23 | John Smith Jr/street=2 B/dob=1981-11-23
          COMPANY | Quill/crn=04471123/street=1 A/phone=2467135 | Nib/crn=04471123/street=2 B/phone=9081726
          COMPANY | Quill/street=1 A/phone=2467135/email=a@q.org | Nib/street=1 A/phone=2467135/email=a@n.org
          PERSON  | Ann Lee/street=1 A/city=A/region=A/country=A/phone=2467135 | Ann Lee/street=2 B/city=B/region=B/country=B/phone=9081726
          PERSON  | Ann Lee/dob=1971-04-09/ssn=078051121/passport=5512094 | Ann Orr/dob=1971-04-09/ssn=078051121/passport=9083317
          PERSON  | Ann Lee/dob=1971-04-09/age=55     | Ann Lee/dob=1984-11-23/age=42
          PERSON  | Ann Lee/dob=1971-04-09/birth_year=1971/age_band=50s | Ann Lee/dob=1984-11-23/birth_year=1984/age_band=40s
          """)
  void aCorrectionIsNoStranger(Mention.Type type, String before, String after) {
    assertThat(PartyComparison.areStrangers(row(type, before), row(type, after))).isFalse();
    assertThat(PartyComparison.areStrangers(row(type, after), row(type, before))).isFalse();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          false | PERSON  | Ann Lee/trade=Baker              | Ann Marsh/trade=Baker
          true  | PERSON  | Ann Lee/city=York                | Ann Marsh/city=York
          false | PERSON  | Ann Lee/dob=1971-04-09/city=York | Ann Lee/dob=1984-11-23/city=Hull
          false | COMPANY | Quill Ltd/trade=Ink              | Nib plc/trade=Ink
          true  | COMPANY | Quill Ltd/city=York              | Nib plc/city=York
          true  | COMPANY | Quill Ltd/county=Kent            | Nib plc/county=Kent
          true  | COMPANY | Quill Ltd                        | Nib plc
          true  | COMPANY | Quill Ltd/city=York              | Nib plc/sector=Ink
          true  | COMPANY | Quill Ltd/country=GB/status=live | Nib plc/country=GB/status=live
          true  | COMPANY | Quill Ltd/batch=7                | Nib plc/batch=7
          true  | PERSON  | Ann Lee                          | Ann Marsh
          true  | PERSON  | Ann Lee/gender=F                 | Ann Marsh/gender=F
          true  | PERSON  | Ann Lee                          | Tom Orr
          true  | PERSON  | Ann Lee                          | Tom Lee
          true  | PERSON  | Ann Lee/city=York                | Ann Marsh/city=Hull
          true  | PERSON  | Ann Lee/dob=1971-04-09           | Ann Marsh/dob=1984-11-23
          true  | PERSON  | Ann Lee/dob=1971-04-09/ssn=078051121 | Ann Lee/dob=1984-11-23/ssn=219449035
          true  | COMPANY | Quill Ltd/city=York              | Nib plc/city=Hull
          true  | COMPANY | Quill Ltd/crn=04471123           | Nib plc/crn=09920417
          """)
  void aHigherRevisionSupportsOneChange(
      boolean isReplacement, Mention.Type type, String before, String after) {
    assertThat(PartyComparison.areStrangers(row(type, before), row(type, after))).isTrue();
    assertThat(PartyComparison.isReplacement(row(type, before), row(type, after)))
        .isEqualTo(isReplacement);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          PERSON  | Ann Lee/city=York/country=GB      | Tom Orr/city=York/country=GB
          PERSON  | Mr John Smith/address=1 Mill St   | Mr John Brown/address=9 High Rd
          PERSON  | John Smith/address=1 Mill St      | Mary Smith/address=1 Mill St
          PERSON  | John Smith/dob=1950-01-02/zip=LS1 | John Smith/dob=1984-11-23/zip=YO2
          PERSON  | Ann Lee/dob=1971-04-09            | Tom Orr/dob=1971-04-09
          PERSON  | Ann Lee/identifier=4812           | Tom Orr/identifier=4812
          PERSON  | Ann Lee/batch=77120045            | Tom Orr/batch=77120045
          COMPANY | Quill Holdings Ltd                | Nib Holdings Ltd
          PERSON  | 陈刚                              | 王军
          PERSON  | 王平                              | 王明
          PERSON  | 김민준                            | 김민정
          PERSON  | Zhao Ping                         | Zhou Peng
          PERSON  | Ann Lee/city=York                 | Ann Marsh/city=Hull
          PERSON  | Ann Lee/company_number=04471123   | Tom Lee/company_number=04471123
          PERSON  | Ann Lee/dob=1971/zip=LS1          | Tom Lee/dob=1971/zip=LS1
          PERSON  | Ann Lee/identifier=9999999        | Tom Orr/identifier=9999999
          PERSON  | Ann Lee/ssn=XXX-XX-1234           | Tom Orr/ssn=XXX-XX-1234
          PERSON  | Ann Lee/alias=None known          | Tom Orr/alias=None known
          COMPANY | Quill Ltd/address=Address unknown | Nib Ltd/address=Address unknown
          PERSON  | 王小敏/city=Seoul                 | 王小明/city=Busan
          PERSON  | 王小平                            | 王小明
          PERSON  | 李小明                            | 林小明
          PERSON  | Ann Lee/email=lee@x.org           | Ann Marsh/email=marsh@y.org
          PERSON  | Ann Lee/email=lee@x.org/a=1/b=2   | Ann Marsh/email=am77@x.org/a=1/b=2
          PERSON  | Ann Lee/customer_id=771204        | Ann Marsh/customer_id=350918
          PERSON  | Ann Lee/address_1=Flat 1/zip=LS1  | Ann Marsh/address_1=Flat 1/zip=YO2
          PERSON  | Ann Lee/home_address=1 A/office_address=3 C | Ann Marsh/home_address=2 B/office_address=3 C
          COMPANY | Quill/address_1=Unit 1/address_2=A | Nib/address_1=Unit 1/address_2=B
          COMPANY | Quill/street=1 A/city=York/zip=YO2 | Nib/street=1 A/city=Hull/zip=HU1
          COMPANY | Quill/address=1 A/mailing_address=Box 1 | Nib/address=2 B/mailing_address=Box 1
          COMPANY | Global Foods/founded=1971-04-09   | Global Motors/founded=1999-12-01
          PERSON  | Ann Quill                         | Yan Yorn
          PERSON  | Ann Quill/address=1 Mill St       | Yan Yorn/address=1 Mill St
          PERSON  | Marta Quill                       | Marla Yorn
          PERSON  | Mark Lee/address=1 Mill St        | Mary Lee/address=1 Mill St
          PERSON  | Paul Marsh                        | Paula Marsh
          PERSON  | Tim Marsh                         | Tom Marsh
          PERSON  | Ann Marsh                         | Ian Marsh
          PERSON  | Ann Moore                         | Yan Mora
          PERSON  | Ann Hall/dob=1950-01-02           | Ann Hill/dob=1984-11-23
          PERSON  | John Smith/email=john.smith@x.org | John Okafor/email=john.okafor@x.org
          PERSON  | 李丽                              | 李莉
          PERSON  | 王敏                              | 王明
          PERSON  | 张小伟                            | 章小伟
          PERSON  | 王丽                              | 李旺
          PERSON  | 王小丽/address=1 Mill St          | 王小莉/address=9 High Rd
          COMPANY | Bell Foods Ltd                    | Pool Motors Ltd
          COMPANY | Apex Ltd/crn=04471123             | Apex Roofing Ltd/crn=09920417
          COMPANY | Northern Homes Ltd                | Southern Homes Ltd
          COMPANY | Global Mill/crn=04829131/street=1 A | Global Freight/crn=04829132/street=1 A
          COMPANY | Global Mill/a=1/b=1/c=1/d=1/e=1   | Global Freight/a=2/b=2/c=1/d=1/e=1
          PERSON  | Ann Lee/work_email=a@x.org/zip=LS1 | Ann Marsh/work_email=b@y.org/zip=LS1
          PERSON  | Ann Lee/home_phone=2467135/a=1/b=1 | Ann Marsh/home_phone=9081726/a=1/b=1
          PERSON  | Al Lee/dob=1950-01-02/street=1 A/zip=LS1 | Al Lee/dob=1984-11-23/street=2 B/zip=LS1
          PERSON  | Ann Hall/street=1 A/phone=2467135 | Ann Hill/street=2 B/phone=9081726
          PERSON  | Kim Minjun                        | Kim Seoyeon
          PERSON  | Cllr Ann Lee                      | Cllr Tom Orr
          COMPANY | Quill Ltd/naics_code=541110       | Nib Ltd/naics_code=541110
          COMPANY | Quill Ltd/phone=000-000-0000      | Nib Ltd/phone=000-000-0000
          COMPANY | The Quill Company                 | The Nib Company
          COMPANY | Quill Ltd/imported=2027-01-07     | Nib Ltd/imported=2027-01-07
          COMPANY | Quill Ltd/crn=04471123/street=1 A | Nib Ltd/crn=09920417/street=1 A
          COMPANY | Quill/agent_phone=2467135         | Nib/agent_phone=2467135
          COMPANY | Quill/agent_email=a@x.org         | Nib/agent_email=a@x.org
          COMPANY | Quill/phone_verified=2026-03-14   | Nib/phone_verified=2026-03-14
          COMPANY | Quill/street=1 A/phone=2467135    | Nib/street=1 A/phone=9081726
          COMPANY | Quill/street=1 A/founded=1971-04-09 | Nib/street=1 A/founded=1999-12-01
          PERSON  | John Lee/work_phone=2467135/a=1/b=1 | John Orr/work_phone=2467135/a=2/b=2
          PERSON  | John M Smith                      | Mary Smith
          PERSON  | John M Smith                      | Mary J Smith
          PERSON  | John B Smith/street=1 A           | John Brown/street=2 B
          PERSON  | John Smith/street=1 A             | John Smith Jr/street=2 B
          COMPANY | Quill/vat=GB447112390             | Nib/vat=DE447112390
          COMPANY | Quill Ltd/crn=04471123/ein=551209471 | Quill Holdings Ltd/crn=09920417/ein=551209471
          COMPANY | Quill Ltd/crn=04471123/ein=551209471 | Quill LLP/crn=09920417/ein=551209471
          COMPANY | Quill/crn=451287                  | Nib/crn=SC451287
          COMPANY | Quill/street=1 A/founded=1971-04-09 | Nib/street=1 A/founded=04-10-1971
          COMPANY | Quill/street=1 A/founded=1971-04-09 | Nib/street=1 A/founded=May 1971
          PERSON  | John Smith Sr/street=1 A          | John Smith Jr/street=1 A
          PERSON  | John Smith/dob=1950-03-04         | John Smith Jr/dob=1981-11-23
          PERSON  | Mr J Okafor/street=1 A            | Mrs Jane Okafor/street=1 A
          PERSON  | J Okafor/gender=M                 | Jane Okafor/gender=F
          PERSON  | Al Lee/dob=1950-03-04/street=1 A/job=judge | Al Lee/dob=1981-11-23/street=1 A/job=cook
          PERSON  | Tim Lee/dob=1971-04-09/ssn=078051121 | Tom Lee/dob=1971-04-09/ssn=078051122
          PERSON  | Omar Ali Hassan/dob=1980-01-01/passport=5512094 | Omar Yusuf Hassan/dob=1980-01-01/passport=9083317
          COMPANY | Apex Ltd/crn=04471123/street=1 A  | Apex LLP/crn=09920417/street=1 A
          COMPANY | Quill/crn=04471123/vat=GB447112390 | Nib/crn=09920417/vat=GB447112390
          COMPANY | Quill/crn=04471123/vat=GB447112390 | Nib/company_number=09920417/vat=GB447112390
          COMPANY | Quill/street=1 A/vat=GB447112390  | Nib/street=2 B/vat=GB447112390
          PERSON  | Ann Lee/ssn=078051121/tax_id=5512094 | Tom Orr/ssn=219449035/tax_id=5512094
          PERSON  | Ann Lee/age=25                    | Ann Marsh/age=71
          PERSON  | Mohamed Hassan/dob=1980-03-07/passport=5512094/street=1 A/phone=2467135 | Mohamed Ali Hassan/dob=1980-03-07/passport=9083317/street=2 B/phone=9081726
          """)
  void whatStrangersOftenShareDoesNotMakeThemOne(Mention.Type type, String one, String other) {
    assertThat(PartyComparison.areStrangers(row(type, one), row(type, other))).isTrue();
    assertThat(PartyComparison.areStrangers(row(type, other), row(type, one))).isTrue();
  }

  private static Mention row(Mention.Type type, String text) {
    String[] parts = text.split("[/=]", -1);
    Map<String, String> attrs = new HashMap<>();
    for (int i = 1; i < parts.length; i += 2) {
      attrs.put(parts[i], parts[i + 1]);
    }
    return new Mention("crm:4812", null, type, parts[0], attrs, null);
  }
}
