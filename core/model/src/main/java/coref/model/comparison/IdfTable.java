package coref.model.comparison;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import java.util.Arrays;

/**
 * Inverse document frequencies in nats, for the tokens that are common enough to be listed. Each of
 * a mention's tokens is looked up here, so a token and its weight share one long, and cost one
 * cache miss.
 */
public final class IdfTable {
  private static final int UNIT_BITS = 12;
  private static final long UNITS = (1 << UNIT_BITS) - 1;

  /** Open addressing, at most half full. A cell is a token's high bits and its units, or 0. */
  private long[] cells = new long[16];

  private int size;

  public void put(long token, double nats) {
    put((token & ~UNITS) | Math.max(0, Math.min(UNITS, WeightedValue.units(nats))));
  }

  private void put(long entry) {
    int cell = cellOf(entry);
    size += cells[cell] == 0 ? 1 : 0;
    cells[cell] = entry;
    if (2 * size > cells.length) {
      long[] entries = entries();
      cells = new long[2 * cells.length];
      for (long kept : entries) {
        cells[cellOf(kept)] = kept;
      }
    }
  }

  public double get(long token, double unlisted) {
    long entry = cells[cellOf(token)];
    return entry == 0 ? unlisted : (double) (entry & UNITS) / WeightedValue.PER_NAT;
  }

  public boolean has(long token) {
    return cells[cellOf(token)] != 0;
  }

  /**
   * Brings the token's cell into the processor's cache. It has no branch, so the misses of several
   * calls overlap. Store the result somewhere, or the compiler drops the read.
   */
  public long prefetch(long token) {
    return cells[firstCellOf(token)];
  }

  private int firstCellOf(long token) {
    return (int) (token >>> UNIT_BITS) & (cells.length - 1);
  }

  private int cellOf(long token) {
    int cell = firstCellOf(token);
    while (cells[cell] != 0 && (cells[cell] ^ token) >>> UNIT_BITS != 0) {
      cell = (cell + 1) & (cells.length - 1);
    }
    return cell;
  }

  private long[] entries() {
    return Arrays.stream(cells).filter(entry -> entry != 0).toArray();
  }

  public void writeTo(ByteWriter out) {
    long[] entries = entries();
    Arrays.sort(entries);
    out.longs(entries);
  }

  public static IdfTable read(ByteReader in) {
    IdfTable idfTable = new IdfTable();
    for (long entry : in.longs()) {
      idfTable.put(entry);
    }
    return idfTable;
  }
}
