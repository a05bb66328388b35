package coref.batch.formats;

import java.util.AbstractList;
import java.util.function.IntFunction;

/** Cells that become text only when they are read, so that an ignored column can hold anything. */
final class LazyCells extends AbstractList<String> {
  private final int size;
  private final IntFunction<String> text;

  LazyCells(int size, IntFunction<String> text) {
    this.size = size;
    this.text = text;
  }

  @Override
  public String get(int column) {
    return text.apply(column);
  }

  @Override
  public int size() {
    return size;
  }
}
