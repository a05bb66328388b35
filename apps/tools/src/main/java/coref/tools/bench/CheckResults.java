package coref.tools.bench;

import java.util.ArrayList;
import java.util.List;

/** The checks that held and those that failed, in words. Thread-safe. */
final class CheckResults {
  private static final int MAX_FAILURES = 20;

  private final List<String> passed = new ArrayList<>();
  private final List<String> failures = new ArrayList<>();

  synchronized void check(boolean holds, String finding) {
    if (holds) {
      passed.add(finding);
    } else {
      fail(finding);
    }
  }

  synchronized void fail(String finding) {
    if (failures.size() < MAX_FAILURES) {
      failures.add(finding);
    }
  }

  synchronized List<String> passed() {
    return List.copyOf(passed);
  }

  synchronized List<String> failures() {
    return List.copyOf(failures);
  }
}
