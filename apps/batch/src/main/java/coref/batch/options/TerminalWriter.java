package coref.batch.options;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.Writer;

/**
 * Writes UTF-8 whatever the locale, and control characters as JSON's escapes, so that text from a
 * feed cannot steer a terminal.
 */
final class TerminalWriter extends Writer {
  private final Writer out;

  TerminalWriter(OutputStream stream) {
    out = new OutputStreamWriter(stream, UTF_8);
  }

  @Override
  public void write(char[] text, int from, int length) throws IOException {
    int plain = from;
    for (int i = from; i < from + length; i++) {
      char c = text[i];
      if (Character.isISOControl(c) && c != '\t' && System.lineSeparator().indexOf(c) < 0) {
        out.write(text, plain, i - plain);
        out.write("\\u%04x".formatted((int) c));
        plain = i + 1;
      }
    }
    out.write(text, plain, from + length - plain);
  }

  @Override
  public void flush() throws IOException {
    out.flush();
  }

  @Override
  public void close() throws IOException {
    out.close();
  }
}
