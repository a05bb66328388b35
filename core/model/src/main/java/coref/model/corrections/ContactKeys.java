package coref.model.corrections;

import coref.model.features.AttributeKeys;
import java.util.regex.Pattern;

/** Which columns hold a phone or an email, and whose. The keys are canonical ones. */
final class ContactKeys {
  /** Such as "home_phone" and "work_email". */
  private static final Pattern EMAIL_KEY = Pattern.compile("e_?mail");

  private static final Pattern PHONE_KEY = Pattern.compile("phone|mobile|(^|_)(tel|cell)(_|$)");

  /** Such as "phone_verified". */
  private static final Pattern ABOUT_A_CONTACT =
      Pattern.compile("updat|modif|chang|verif|confirm|_(date|at|on)$");

  private static final Pattern OWN_KEY =
      Pattern.compile(
          "(home|personal|private|primary|main|company|business|office|mobile|cell)?"
              + "((tele)?phone|tel|mobile|cell|email)(no|number|address)?\\d?");

  private ContactKeys() {}

  /** "email", "phone", or else the key itself. */
  static String kindOf(String key) {
    if (ABOUT_A_CONTACT.matcher(key).find()) {
      return key;
    }
    return EMAIL_KEY.matcher(key).find() ? "email" : PHONE_KEY.matcher(key).find() ? "phone" : key;
  }

  /** Whether it holds a phone or an email that may be an agent's or an employer's. */
  static boolean mayBeOfAnother(String key) {
    return !kindOf(key).equals(key) && !OWN_KEY.matcher(AttributeKeys.identity(key)).matches();
  }
}
