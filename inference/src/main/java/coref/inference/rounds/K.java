package coref.inference.rounds;
final class K {
  static final int CROSS = Integer.getInteger("cross", 0);
  static final int RARE = Integer.getInteger("rare", 8);
  static final int INSIST = Integer.getInteger("insist", 0);
  static final int OTHERS = Integer.getInteger("others", 4);
  static final int LARGEST = Integer.getInteger("largest", 2);
  static final int MOST = Integer.getInteger("most", 8);
  static final int CAP = Integer.getInteger("cap", 24);
  static final int RANK = Integer.getInteger("rank", 3);
  static final double MINV = Integer.getInteger("minv", 0) / 100.0;
}
