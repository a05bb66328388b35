package coref.inference.schema;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import coref.dataflow.Counters;
import coref.dataflow.Report;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.zip.GZIPOutputStream;

/**
 * A part of the list of what a salvage could not save: lines of TSV, compressed by gzip. Parts are
 * joined by writing one after the other. docs/backup.md describes the lines.
 */
public final class LossList {
  public static final Report<byte[]> PARTS = Report.ofBytes("loss_list_parts");

  private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
  private OutputStream gzip;

  public void add(Object... fields) {
    try {
      gzip = gzip == null ? new GZIPOutputStream(bytes) : gzip;
      gzip.write(
          Arrays.stream(fields)
              .map(String::valueOf)
              .collect(joining("\t", "", "\n"))
              .getBytes(UTF_8));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Ends the part, and reports it. That grows with what was lost, not with the corpus. */
  public void addTo(Counters counters) {
    if (gzip != null) {
      counters.report(PARTS, toBytes());
    }
  }

  /** Ends the part. Without a line it has no bytes. */
  public byte[] toBytes() {
    try {
      if (gzip != null) {
        gzip.close();
      }
      return bytes.toByteArray();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
