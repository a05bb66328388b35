package coref.dataflow;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import java.math.BigInteger;
import java.util.Collection;
import java.util.stream.IntStream;

/**
 * An immutable set of table ids.
 *
 * <p>It is stored in words of 64 bits. Each has 63 tables, the lowest first, and its top bit says
 * that another word follows.
 */
public record TableSet(BigInteger bits) {
  public static final TableSet NONE = new TableSet(BigInteger.ZERO);
  public static final TableSet ALL = ofIds(IntStream.range(0, Table.MAX_TABLES));

  private static final int TABLES_PER_WORD = Long.SIZE - 1;

  public static TableSet ofIds(IntStream ids) {
    return new TableSet(
        ids.mapToObj(BigInteger.ZERO::setBit).reduce(BigInteger.ZERO, BigInteger::or));
  }

  public static TableSet of(Collection<Table> tables) {
    return ofIds(tables.stream().mapToInt(Table::id));
  }

  /** The tables of a stored set's first word. */
  public static TableSet ofWord(long word) {
    return new TableSet(BigInteger.valueOf(word & Long.MAX_VALUE));
  }

  public boolean contains(int id) {
    return bits.testBit(id);
  }

  public boolean isEmpty() {
    return bits.signum() == 0;
  }

  public IntStream ids() {
    return IntStream.range(0, bits.bitLength()).filter(this::contains);
  }

  public TableSet with(int id) {
    return new TableSet(bits.setBit(id));
  }

  public TableSet union(TableSet other) {
    return new TableSet(bits.or(other.bits));
  }

  public TableSet intersection(TableSet other) {
    return new TableSet(bits.and(other.bits));
  }

  public TableSet minus(TableSet other) {
    return new TableSet(bits.andNot(other.bits));
  }

  public boolean intersects(TableSet other) {
    return !intersection(other).isEmpty();
  }

  public boolean containsAll(TableSet other) {
    return other.minus(this).isEmpty();
  }

  public ByteWriter writeTo(ByteWriter out) {
    BigInteger left = bits;
    for (; left.bitLength() > TABLES_PER_WORD; left = left.shiftRight(TABLES_PER_WORD)) {
      out.fixed64(left.longValue() | Long.MIN_VALUE);
    }
    return out.fixed64(left.longValue());
  }

  public static TableSet read(ByteReader in) {
    BigInteger bits = BigInteger.ZERO;
    for (int first = 0; first < Table.MAX_TABLES; first += TABLES_PER_WORD) {
      long word = in.fixed64();
      bits = bits.or(ofWord(word).bits.shiftLeft(first));
      if (word >= 0) {
        return new TableSet(bits);
      }
    }
    throw new IllegalArgumentException("a set has over " + Table.MAX_TABLES + " tables");
  }

  @Override
  public String toString() {
    return ids().boxed().toList().toString();
  }
}
