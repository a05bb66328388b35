package coref.tools.corpus;

import coref.common.BadInputException;

/** One of {@code count} nearly equal runs of a list, counted from 0. */
public record CorpusPart(int index, int count) {
  public static final CorpusPart WHOLE = new CorpusPart(0, 1);

  public CorpusPart {
    if (index < 0 || index >= count) {
      throw new BadInputException(
          "--part is " + index + " of " + count + " parts; expected 0 up to one less than --parts");
    }
  }

  public long from(long size) {
    return boundary(size, index);
  }

  public long to(long size) {
    return boundary(size, index + 1);
  }

  private long boundary(long size, int part) {
    return size / count * part + size % count * part / count;
  }
}
