package coref.cli.ingest;

import coref.batch.options.InputOptions;
import coref.client.CorefClient;
import coref.client.MentionCheck;
import coref.common.BadInputException;
import coref.model.mentions.FilingJson;
import coref.model.mentions.LineReader;
import coref.model.mentions.Mention;
import coref.model.mentions.MentionJson;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Turns a line of input, which is a mention or a filing, into one line for each mention. */
final class MentionLines {
  private final InputOptions input;
  private final MentionCheck service;
  private final Rejects rejects;

  /**
   * @param rejects null if a bad line is to be refused
   */
  MentionLines(InputOptions input, CorefClient client, Rejects rejects) {
    this(input, new MentionCheck(client), rejects);
  }

  private MentionLines(InputOptions input, MentionCheck service, Rejects rejects) {
    this.input = input;
    this.service = service;
    this.rejects = rejects;
  }

  MentionLines discardingRejects() {
    return new MentionLines(input, service, Rejects.DISCARDED);
  }

  /** Lines that a gateway will take. A filing with a bad mention is left out whole. */
  List<byte[]> checked(String source, long number, byte[] line)
      throws IOException, InterruptedException {
    return convert(source, number, line, true);
  }

  /** The same, but a bad mention that is not to be left out may pass, to be refused later. */
  List<byte[]> of(String source, long number, byte[] line)
      throws IOException, InterruptedException {
    return convert(source, number, line, rejects != null);
  }

  private List<byte[]> convert(String source, long number, byte[] line, boolean checks)
      throws IOException, InterruptedException {
    try {
      Optional<List<Mention>> filing = FilingJson.parse(withinLimit(line), 0, line.length);
      if (filing.isPresent() || input.namesSource()) {
        return rewritten(filing.orElseGet(() -> List.of(MentionJson.parse(line, 0, line.length))));
      }
      if (checks) {
        service.check(MentionJson.parse(line, 0, line.length));
      }
      return List.of(line);
    } catch (BadInputException e) {
      reject(source, number, e.getMessage(), line);
      return List.of();
    }
  }

  private List<byte[]> rewritten(List<Mention> mentions) throws IOException, InterruptedException {
    List<byte[]> lines = new ArrayList<>();
    for (Mention mention : mentions) {
      lines.add(withinLimit(MentionJson.toBytes(input.inSource(service.check(mention)))));
    }
    return lines;
  }

  private static byte[] withinLimit(byte[] line) {
    if (line.length > LineReader.MAX_LINE_BYTES) {
      throw LineReader.tooLong(LineReader.MAX_LINE_BYTES);
    }
    return line;
  }

  void reject(String source, long number, String reason, byte[] text) throws IOException {
    if (rejects == null) {
      throw new BadInputException(source + ":" + number + ": " + reason);
    }
    rejects.add(source, number, reason, text);
  }
}
