package coref.batch.formats;

import static org.apache.commons.io.ByteOrderMark.UTF_16BE;
import static org.apache.commons.io.ByteOrderMark.UTF_16LE;
import static org.apache.commons.io.ByteOrderMark.UTF_32BE;
import static org.apache.commons.io.ByteOrderMark.UTF_32LE;
import static org.apache.commons.io.ByteOrderMark.UTF_8;

import coref.common.BadInputException;
import coref.inference.batch.InputFile;
import coref.inference.batch.StrictGzipInputStream;
import java.io.BufferedReader;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.PushbackInputStream;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CodingErrorAction;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.zip.ZipException;
import org.apache.commons.io.input.BOMInputStream;
import org.apache.commons.io.input.ReaderInputStream;

/** The text of a file, plain or gzipped. Bytes that are not of its encoding are an error. */
record TextFile(BufferedReader text, Charset encoding) {
  private static final byte[] GZIP = {0x1f, (byte) 0x8b};

  /** A byte order mark goes before the given encoding. */
  static TextFile open(InputFile file, Charset encoding) throws IOException {
    BOMInputStream in = afterMark(file, encoding);
    Charset actual = in.hasBOM() ? Charset.forName(in.getBOMCharsetName()) : encoding;
    return new TextFile(new BufferedReader(new InputStreamReader(in, actual.newDecoder())), actual);
  }

  /** UTF-8 is passed on unchecked, so that a bad byte spoils only its line. */
  static InputStream openAsUtf8(InputFile file) throws IOException {
    BOMInputStream in = afterMark(file, StandardCharsets.UTF_8);
    if (!in.hasBOM() || in.hasBOM(UTF_8)) {
      return in;
    }
    // What cannot be decoded becomes a NUL, which no JSON has.
    CharsetDecoder decoder =
        Charset.forName(in.getBOMCharsetName())
            .newDecoder()
            .onMalformedInput(CodingErrorAction.REPLACE)
            .replaceWith("\0");
    return ReaderInputStream.builder()
        .setReader(new InputStreamReader(in, decoder))
        .setCharset(StandardCharsets.UTF_8)
        .get();
  }

  private static BOMInputStream afterMark(InputFile file, Charset encoding) throws IOException {
    InputStream stored = file.open(0);
    try {
      BOMInputStream in =
          BOMInputStream.builder()
              .setInputStream(unzipped(stored))
              .setByteOrderMarks(UTF_8, UTF_16LE, UTF_16BE, UTF_32LE, UTF_32BE)
              .get();
      in.getBOM();
      return in;
    } catch (IOException e) {
      stored.close();
      throw explained(e, encoding);
    }
  }

  private static InputStream unzipped(InputStream in) throws IOException {
    PushbackInputStream stream = new PushbackInputStream(in, GZIP.length);
    byte[] start = stream.readNBytes(GZIP.length);
    stream.unread(start);
    return Arrays.equals(start, GZIP) ? new StrictGzipInputStream(stream) : stream;
  }

  /** Throws if the fault is the file's. */
  static IOException explained(IOException failure, Charset encoding) {
    if (failure instanceof CharacterCodingException) {
      throw new BadInputException(
          "this line or a later one is not %s; name the encoding, as in --encoding windows-1252 or --encoding UTF-16LE"
              .formatted(encoding));
    }
    if (failure instanceof ZipException || failure instanceof EOFException) {
      throw new BadInputException("the compressed file is damaged or cut short; fetch it again");
    }
    return failure;
  }
}
