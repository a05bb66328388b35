package coref.tools.corpus.filings;

import coref.tools.corpus.world.SeededRandom;
import java.util.List;
import java.util.Locale;

/** A kind of record, with how often it gives each fact. What one asks for, another leaves out. */
enum FilingSource {
  // company named, birth date, ... of which in full, address, identifier, contact, occupation
  REGISTER(0.9, 0.88, 0.25, 0.9, 0.3, 0.05, 0.6, "AP0"),
  LICENCE(0.4, 0.85, 0.95, 0.85, 0.55, 0.55, 0.4, "L"),
  LAND(0.35, 0.25, 0.9, 0.97, 0.15, 0.15, 0.1, "TR"),
  COURT(0.6, 0.55, 0.9, 0.75, 0.1, 0.03, 0.6, "WU0"),
  TENDER(0.95, 0.03, 0.9, 0.55, 0.1, 0.85, 0.3, "F2"),
  PRESS(0.7, 0.1, 0, 0.08, 0, 0.02, 0.5, "N"),
  // These are never drawn. NonRegisterSources chooses and writes them.
  NEWS,
  PATENT,
  COMMITTEE,
  // HouseholdList and CompanySeries do so for these.
  HOUSEHOLD,
  SERIES;

  private static final List<FilingSource> BY_SHARE =
      List.of(
          REGISTER, REGISTER, REGISTER, REGISTER, REGISTER, REGISTER, REGISTER, LICENCE, LICENCE,
          LICENCE, LAND, LAND, COURT, TENDER, TENDER, PRESS, PRESS);

  final String label = name().toLowerCase(Locale.ROOT);
  final double namesCompany;
  final double birthDate;
  final double wholeBirthDate;
  final double address;
  final double identifier;
  final double contact;
  final double occupation;
  private final String formPrefix;

  FilingSource() {
    this(0, 0, 0, 0, 0, 0, 0, null);
  }

  FilingSource(
      double namesCompany,
      double birthDate,
      double wholeBirthDate,
      double address,
      double identifier,
      double contact,
      double occupation,
      String formPrefix) {
    this.namesCompany = namesCompany;
    this.birthDate = birthDate;
    this.wholeBirthDate = wholeBirthDate;
    this.address = address;
    this.identifier = identifier;
    this.contact = contact;
    this.occupation = occupation;
    this.formPrefix = formPrefix;
  }

  static FilingSource draw(SeededRandom random) {
    return random.pick(BY_SHARE);
  }

  String form(SeededRandom random) {
    return formPrefix + random.nextBetween(1, 4);
  }
}
