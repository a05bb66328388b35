package coref.cli.ingest;

import java.io.IOException;

/** Takes the bad lines that are left out. */
interface Rejects {
  /** For a further reading of an input, whose bad lines are kept by another. */
  Rejects DISCARDED = (source, number, reason, text) -> {};

  void add(String source, long number, String reason, byte[] text) throws IOException;
}
