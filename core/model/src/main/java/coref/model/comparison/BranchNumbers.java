package coref.model.comparison;

import coref.model.text.WordNormalizer;

/**
 * Knows the registers that number each branch of a company by adding to the company's own number.
 * Other long numbers share a beginning by chance, so the layout or the check digits have to fit.
 */
public final class BranchNumbers {
  /** Of France's SIRET and of Brazil's CNPJ. */
  private static final int DIGITS = 14;

  private static final int SIREN = 9;
  private static final int CNPJ_ROOT = 8;

  /** India's GSTIN has a state's two digits, the holder's PAN, and three more characters. */
  private static final int AFTER_PAN = 3;

  private static final int PAN = 10;

  private BranchNumbers() {}

  /** Whether two codes, which have no leading zeros, belong to one company. */
  static boolean haveOneHolder(String a, String b) {
    if (isLongNumber(a) && isLongNumber(b)) {
      String one = "0".repeat(DIGITS - a.length()) + a;
      String other = "0".repeat(DIGITS - b.length()) + b;
      return (one.regionMatches(0, other, 0, SIREN) && isSiret(one) && isSiret(other))
          || (one.regionMatches(0, other, 0, CNPJ_ROOT) && isCnpj(one) && isCnpj(other));
    }
    return panOf(a).equals(panOf(b));
  }

  private static boolean isLongNumber(String code) {
    return code.length() <= DIGITS && WordNormalizer.isDigits(code);
  }

  /**
   * Establishments are counted from 1, so a low count tells them from other numbers with Luhn's
   * check.
   */
  private static boolean isSiret(String digits) {
    return digits.charAt(SIREN) == '0' && passesLuhn(digits, SIREN) && passesLuhn(digits, DIGITS);
  }

  private static boolean passesLuhn(String digits, int length) {
    int sum = 0;
    for (int i = 0; i < length; i++) {
      int term = (digits.charAt(length - 1 - i) - '0') * (1 + i % 2);
      sum += term / 10 + term % 10;
    }
    return sum % 10 == 0;
  }

  private static boolean isCnpj(String digits) {
    return isCnpjCheckDigit(digits, DIGITS - 2) && isCnpjCheckDigit(digits, DIGITS - 1);
  }

  private static boolean isCnpjCheckDigit(String digits, int at) {
    int sum = 0;
    for (int i = 0; i < at; i++) {
      sum += (digits.charAt(at - 1 - i) - '0') * (2 + i % 8);
    }
    return digits.charAt(at) - '0' == (sum % 11 < 2 ? 0 : 11 - sum % 11);
  }

  /** Whether the code holds its company's number in its middle, and so ends in other digits. */
  public static boolean isGstin(String code) {
    return panOf(code).length() < code.length();
  }

  /** The PAN within a GSTIN, such as 27afzpk7190k1z5. Any other code is returned whole. */
  private static String panOf(String code) {
    int start = code.length() - AFTER_PAN - PAN;
    boolean isGstin =
        (start == 1 || start == 2)
            && code.charAt(start - 1) <= '9'
            && code.charAt(start) > '9'
            && code.charAt(start + PAN - 2) <= '9'
            && code.charAt(start + PAN - 1) > '9'
            && code.charAt(code.length() - 2) == 'z';
    return isGstin ? code.substring(start, start + PAN) : code;
  }
}
