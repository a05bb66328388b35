package coref.inference.rounds;

final class Tune {
  static final int RESIZE = Integer.getInteger("resize", 2);
  static final Postings.Curiosity HOST =
      Postings.Curiosity.valueOf(System.getProperty("host", "NONE"));
  static final boolean ALL = Boolean.getBoolean("all");
  static final boolean RES = Boolean.getBoolean("res");
  static final boolean CARRY = !Boolean.getBoolean("nocarry");
  static final double SHARE = Integer.getInteger("gainshare", 50) / 1000.0;
  static final int ATTACH = Integer.getInteger("attach", 100);
  static final boolean LOG = Boolean.getBoolean("log");
}
