package coref.model.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jsoup.parser.Parser;

/**
 * Undoes what an earlier system did to a text: HTML's escapes, UTF-8 that was read as Windows-1252
 * or Latin-1, and "NULL" for a part of a name. The stored mention stays as it was sent.
 */
public final class ExportArtifacts {
  /** A text may have passed through two such systems. */
  private static final int MAX_REPAIRS = 2;

  /** The characters that Windows-1252 has for the bytes from 0x80 to 0x9f. */
  private static final String WINDOWS_CHARACTERS = windowsCharacters();

  /** A Latin letter beside one of another alphabet: "JOSÉ’S" is valid UTF-8 only by chance. */
  private static final Pattern MIXED_ALPHABETS =
      Pattern.compile("[A-Z][\\u0250-\\u02af\\u0370-\\u07ff]|[a-z][\\u0370-\\u07ff]");

  /** How databases and programs print a missing value. The last two are "no middle name". */
  private static final Pattern NULL =
      Pattern.compile(
          "(?<![^ ,(])(?:NULL|null|None|NaN|nan|NA|undefined|(\\\\N|#?N/A|n/a|<NA>|NM[NI]))"
              + "(?![^ ,)])");

  private ExportArtifacts() {}

  /** The text as it was before it was escaped or decoded wrongly. */
  public static String repair(String text) {
    for (int i = 0; i < MAX_REPAIRS && mayNeedRepair(text); i++) {
      text = decodeAgain(text.indexOf(';') < 0 ? text : Parser.unescapeEntities(text, true));
    }
    return text;
  }

  /** The same, and without the words that stand for a missing part of the name. */
  public static String cleanName(String name, boolean person) {
    String text = repair(name);
    if (!mayHaveNull(text)) {
      return text;
    }
    String rest = NULL.matcher(text).replaceAll("");
    boolean lowerCase = rest.chars().anyMatch(c -> Transliteration.isLowerCase((char) c));
    boolean upperCase = rest.chars().anyMatch(c -> Transliteration.isUpperCase((char) c));
    return NULL.matcher(text)
        .replaceAll(
            found -> {
              String word = found.group();
              boolean inside = found.start() > 0 && found.end() < text.length();
              // Null, Nan and Na are names too, but a name has the case of the other words.
              boolean isNull =
                  (person && found.group(1) != null)
                      || switch (word) {
                        case "NA" -> person && inside && lowerCase;
                        case "nan" -> upperCase ? person && inside : !lowerCase;
                        case "NULL" -> inside || lowerCase || !upperCase;
                        case "null" -> inside || upperCase || !lowerCase;
                        default -> person; // "Second to None Ltd"
                      };
              return isNull ? "" : Matcher.quoteReplacement(word);
            })
        .replaceAll(" {2,}", " ")
        .strip();
  }

  /** Spares most names the pattern. */
  private static boolean mayHaveNull(String text) {
    for (int i = 0; i < text.length(); i++) {
      char c = text.charAt(i);
      boolean mayBegin = c == 'N' || c == 'n' || c == 'u';
      if (c == '\\' || (mayBegin && (i == 0 || text.charAt(i - 1) < 'A'))) {
        return NULL.matcher(text).find(Math.max(0, i - 1)); // "#N/A" begins one before.
      }
    }
    return false;
  }

  private static boolean mayNeedRepair(String text) {
    for (int i = 0; i + 1 < text.length(); i++) {
      char c = text.charAt(i);
      if (c == '&'
          ? text.charAt(i + 1) != ' '
          : c >= 0xc2 && c <= 0xf4 && text.charAt(i + 1) > 127) {
        return true;
      }
    }
    return false;
  }

  /** The text's characters as bytes of UTF-8, if they are that. Hardly any true text is. */
  private static String decodeAgain(String text) {
    byte[] bytes = new byte[text.length()];
    for (int i = 0; i < bytes.length; i++) {
      char c = text.charAt(i);
      int windows = c > 0xff ? WINDOWS_CHARACTERS.indexOf(c) : 0;
      if (windows < 0) {
        return text;
      }
      bytes[i] = (byte) (c > 0xff ? 0x80 + windows : c);
    }
    try {
      String decoded = UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
      return MIXED_ALPHABETS.matcher(decoded).find() ? text : decoded;
    } catch (CharacterCodingException notUtf8) {
      return text;
    }
  }

  private static String windowsCharacters() {
    byte[] bytes = new byte[0x20];
    for (int i = 0; i < bytes.length; i++) {
      bytes[i] = (byte) (0x80 + i);
    }
    return new String(bytes, Charset.forName("windows-1252"));
  }
}
