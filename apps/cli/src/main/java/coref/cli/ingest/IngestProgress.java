package coref.cli.ingest;

import coref.batch.output.ProgressReporter;
import coref.client.IngestClient;
import java.util.function.Supplier;

/** The lines of progress while files or a topic are sent. */
final class IngestProgress {
  private final ProgressReporter reporter;
  private final IngestClient client;
  private volatile String position = "";

  IngestProgress(ProgressReporter reporter, IngestClient client) {
    this.reporter = reporter;
    this.client = client;
  }

  void setActivity(String activity) {
    reporter.setActivity(activity);
  }

  void setActivity(Supplier<String> activity) {
    reporter.setActivity(activity);
  }

  /** How far the reading has come. */
  void setPosition(String where) {
    position = ", " + where;
  }

  /** {@code rejects} may be null. */
  String describe(RejectsFile rejects) {
    return client.acknowledged()
        + " mentions acknowledged so far"
        + (rejects == null ? "" : ", " + rejects.count() + " lines rejected")
        + position;
  }
}
