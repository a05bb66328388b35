package coref.tools.corpus.filings;

import java.util.Locale;

/** What a mention can say of its entity, besides the name. */
enum GeneratedAttribute {
  BIRTH_DATE,
  BIRTH_PLACE,
  ADDRESS,
  CITY,
  REGION,
  POSTCODE,
  COUNTRY,
  ORG,
  OCCUPATION,
  GENDER,
  EMAIL,
  PHONE,
  IDENTIFIER,
  NATIONALITY,
  INCORPORATED,
  FORMER_NAME,
  ASSOCIATES;

  final String key = name().toLowerCase(Locale.ROOT);
}
