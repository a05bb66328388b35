package coref.cli.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import coref.batch.options.InputOptions;
import coref.client.CorefClient;
import coref.client.MentionCheck;
import coref.common.BadInputException;
import coref.model.mentions.FilingJson;
import coref.model.mentions.LineReader;
import coref.model.mentions.Mention;
import coref.model.mentions.MentionJson;
import coref.model.mentions.RelationJson;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Turns a line of input, which is a mention or a filing, into one line for each mention. */
final class MentionLines {
  private final InputOptions input;
  private final MentionCheck service;
  private final Rejects rejects;
  private final InputObserver observer;

  /**
   * @param rejects null if a bad line is to be refused
   */
  MentionLines(InputOptions input, CorefClient client, Rejects rejects, InputObserver observer) {
    this(input, new MentionCheck(client), rejects, observer);
  }

  private MentionLines(
      InputOptions input, MentionCheck service, Rejects rejects, InputObserver observer) {
    this.input = input;
    this.service = service;
    this.rejects = rejects;
    this.observer = observer;
  }

  MentionLines discardingRejects() {
    return new MentionLines(input, service, Rejects.DISCARDED, observer);
  }

  /** Lines that a gateway will take. A filing with a bad mention is left out whole. */
  List<byte[]> checked(String source, long number, byte[] line)
      throws IOException, InterruptedException {
    return accept(source, convert(number, line, true));
  }

  /**
   * What is made of a line.
   *
   * @param mentions as they will be stored. It is empty if the line was not parsed
   * @param flaw null unless the line is bad
   */
  record Converted(
      long number, byte[] line, List<byte[]> lines, List<Mention> mentions, String flaw) {}

  /** Whether {@link #convert} has nothing to do for the line. */
  boolean isSentAsItIs(byte[] line) {
    return rejects == null
        && !input.namesSource()
        && line.length <= LineReader.MAX_LINE_BYTES
        && !FilingJson.mayBeFiling(line, 0, line.length);
  }

  /**
   * Any thread may call this, and it has no effect. A bad mention that is not to be left out may
   * pass, to be refused later.
   */
  Converted convert(long number, byte[] line) {
    return convert(number, line, rejects != null);
  }

  private Converted convert(long number, byte[] line, boolean checks) {
    try {
      Optional<List<Mention>> filing = FilingJson.parse(withinLimit(line), 0, line.length);
      if (filing.isEmpty() && !input.namesSource()) {
        List<Mention> parsed = checks ? List.of(RelationJson.check(parse(line))) : List.of();
        return new Converted(number, line, List.of(line), parsed, null);
      }
      List<byte[]> lines = new ArrayList<>();
      List<Mention> qualified = new ArrayList<>();
      for (Mention mention : filing.orElseGet(() -> List.of(parse(line)))) {
        Mention inSource = input.inSource(RelationJson.check(mention));
        lines.add(withinLimit(MentionJson.toBytes(inSource)));
        qualified.add(inSource);
      }
      return new Converted(number, line, lines, qualified, null);
    } catch (BadInputException e) {
      return new Converted(number, line, List.of(), List.of(), e.getMessage());
    }
  }

  private static Mention parse(byte[] line) {
    return MentionJson.parse(line, 0, line.length);
  }

  /** Returns what is to be sent of the line. Call it in the order of the input. */
  List<byte[]> accept(String source, Converted line) throws IOException, InterruptedException {
    try {
      if (line.flaw != null) {
        throw new BadInputException(line.flaw);
      }
      for (Mention mention : line.mentions) {
        service.checkRevision(mention);
      }
    } catch (BadInputException e) {
      reject(source, line.number, e.getMessage(), line.line);
      return List.of();
    }
    line.mentions.forEach(observer::mention);
    return line.lines;
  }

  private static byte[] withinLimit(byte[] line) {
    if (line.length > LineReader.MAX_LINE_BYTES) {
      throw LineReader.tooLong(LineReader.MAX_LINE_BYTES);
    }
    return line;
  }

  /** Takes the key of a record that has no value. It may be null. */
  void tombstone(String source, long number, byte[] key) throws IOException {
    try {
      observer.deletion(input.inSource(idIn(key)));
    } catch (BadInputException e) {
      String reason = "the key of a tombstone has to be a mention's id: " + e.getMessage();
      reject(source, number, reason, key == null ? new byte[0] : key);
    }
  }

  private static String idIn(byte[] key) {
    if (key == null || !Utf8.isWellFormed(key)) {
      throw new BadInputException("it is missing, or not text in UTF-8");
    }
    return new String(key, UTF_8);
  }

  private void reject(String source, long number, String reason, byte[] text) throws IOException {
    if (rejects == null) {
      throw new BadInputException(source + ":" + number + ": " + reason);
    }
    rejects.add(source, number, reason, text);
  }
}
