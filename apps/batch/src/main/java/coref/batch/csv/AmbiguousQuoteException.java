package coref.batch.csv;

import java.io.IOException;

/** A row of CSV that can be read as one value with quotes in it, or as several values. */
public final class AmbiguousQuoteException extends IOException {
  private static final long serialVersionUID = 1L;

  AmbiguousQuoteException() {
    super(
        "a value ends in a double quote that may close an earlier value of the row, so its columns are in doubt;"
            + " write a quote inside a quoted value twice, and put a value that ends in one in straight quotes");
  }
}
