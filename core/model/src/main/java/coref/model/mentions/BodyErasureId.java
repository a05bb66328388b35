package coref.model.mentions;

import java.util.regex.Pattern;

/**
 * The id under which the conflicts and superseded bodies of a mention are erased, while the mention
 * stays. It is erased as any id is, so it takes effect once, and outlasts a salvage or a restore.
 * It holds no hash of a body. See journal/erasing-unserved-bodies.md.
 */
public final class BodyErasureId {
  private static final String SUFFIX = "#unserved-bodies";
  private static final Pattern FORM = Pattern.compile(".+#\\d{1,18}" + SUFFIX, Pattern.DOTALL);

  private BodyErasureId() {}

  /**
   * @param epoch the newest, which cannot have this erasure yet
   */
  public static String of(String mention, long epoch) {
    return mention + "#" + epoch + SUFFIX;
  }

  public static boolean matches(String id) {
    return id.endsWith(SUFFIX) && FORM.matcher(id).matches();
  }

  /** The id of the mention whose bodies it names. Any other id gives itself. */
  public static String mentionOf(String id) {
    return matches(id) ? id.substring(0, end(id)) : id;
  }

  private static int end(String id) {
    return id.lastIndexOf('#', id.length() - SUFFIX.length() - 1);
  }
}
