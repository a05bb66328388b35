package coref.model.factors;

import coref.model.Hashes;

/**
 * What one thread saw last. A search meets the same few values again and again, and then moves on,
 * so small tables in which the newest wins serve well. No score depends on what they hold.
 */
final class Memo {
  private static final ThreadLocal<Memo> OF_THREAD = ThreadLocal.withInitial(Memo::new);
  private static final int VALUES = 1 << 10;
  private static final int LINKS = 1 << 13;

  /** Working room for changing a slot. */
  final Election election = new Election(this);

  private final Value[] values = new Value[VALUES];

  /** Each is a link under the high bits of its pair's hash. The low bits say where it lies. */
  private final long[] links = new long[LINKS];

  private Memo() {}

  static Memo get() {
    return OF_THREAD.get();
  }

  /** An equal value that was seen lately, or else this one. */
  Value intern(Value value) {
    int at = (int) value.fingerprint & (VALUES - 1);
    if (!value.equals(values[at])) {
      values[at] = value;
    }
    return values[at];
  }

  /** The {@link Link} of a value to another, which it does not equal. */
  int compare(Value value, Value leader, Noise noise) {
    long kind = 2L * noise.trait().ordinal() + (noise.person() ? 1 : 0);
    long pair = Hashes.of(value.fingerprint + kind, leader.fingerprint);
    int at = (int) pair & (LINKS - 1);
    if ((links[at] ^ pair) >>> Link.BITS != 0) {
      links[at] = (pair & ~Link.NONE) | noise.trait().compare(value, leader, noise.person());
    }
    return (int) links[at] & Link.NONE;
  }
}
