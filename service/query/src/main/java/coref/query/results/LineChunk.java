package coref.query.results;

/** Whole lines of UTF-8, perhaps none, and what remains of the slice, or null. */
public record LineChunk(byte[] lines, HandleRange rest) {
  /** The lines of the slice's handles up to {@code covered}. */
  public static LineChunk of(byte[] lines, HandleRange slice, long covered) {
    return new LineChunk(
        lines, covered == slice.last() ? null : new HandleRange(covered + 1, slice.last()));
  }

  /** This chunk, with a blank line if it has no line and more is to come. */
  public LineChunk orBlankLine() {
    return lines.length > 0 || rest == null ? this : new LineChunk(new byte[] {'\n'}, rest);
  }
}
