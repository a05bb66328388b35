package coref.model.dates;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * What one date cannot tell, and a source's dates together can: whether 04/09/71 begins with its
 * day, what 710409 is, and whether 1 January only pads a year. Immutable.
 */
public final class DateLayout {
  /** Which number of a date comes first. */
  public enum Order {
    DAY,
    MONTH,
    YEAR
  }

  /** For a date that is read by itself: the day comes before the month, and nothing is padded. */
  public static final DateLayout USUAL =
      new DateLayout(
          Map.of(), EnumSet.of(ShortDate.YYYY, ShortDate.YYYYMM, ShortDate.MMYYYY), Set.of());

  /** What to assume in place of the {@link #learned} layouts. */
  public static final Set<String> EITHER_ORDER = Set.of(Order.DAY.name(), Order.MONTH.name());

  private static final String ANY_SHAPE = "";

  /** Three numbers, of which the first has no more than two digits. See {@link #part}. */
  private static final Pattern THREE_NUMBERS =
      Pattern.compile(
          "\\s*(?:(\\d\\d?)([ ./-])(\\d\\d?)\\2(\\d{4}|\\d\\d)|(\\d\\d)()(\\d\\d)((?:1[3-9]|20)\\d\\d))(?!\\d)");

  private static final Pattern SHORT_NUMBER = Pattern.compile("(-?\\d{1,6})(?:\\.0+)?");

  /** A layout of short numbers has to explain this many values, and this share of them. */
  private static final int MIN_VALUES = 3;

  private static final double MIN_SHARE = 0.05;

  /** A day that pads has this many dates more than so many times its even share. */
  private static final int PADDING_MARGIN = 10;

  private static final double PADDED_YEAR_SHARE = 10.0 / 365;
  private static final double PADDED_MONTH_SHARE = 3.0 / 30;

  private static final List<DateLayout> BY_ORDER =
      Stream.of(Order.values())
          .map(order -> new DateLayout(Map.of(ANY_SHAPE, order), USUAL.shortDates, Set.of()))
          .toList();

  /** By {@link #shape}, for each that the source has. */
  private final Map<String, Order> orders;

  private final Set<ShortDate> shortDates;

  /** Each mmdd that pads a year, and each dd that pads a month. */
  private final Set<String> padding;

  private DateLayout(Map<String, Order> orders, Set<ShortDate> shortDates, Set<String> padding) {
    this.orders = orders;
    this.shortDates = shortDates;
    this.padding = padding;
  }

  /** The layout that these dates, as they are written, have in common. */
  public static DateLayout infer(Collection<String> values) {
    Set<String> distinct = new TreeSet<>(values);
    DateLayout unpadded = new DateLayout(voteOnOrders(distinct), shortDates(distinct), Set.of());
    List<String> days =
        values.stream().map(unpadded::digits).filter(it -> it != null && it.length() == 8).toList();
    return new DateLayout(unpadded.orders, unpadded.shortDates, padding(days));
  }

  /** The usual layout, but with this order whatever the separator is. */
  public static DateLayout withOrder(Order order) {
    return BY_ORDER.get(order.ordinal());
  }

  /**
   * The same for one feed's dates. Each of their shapes has the order that its decisive dates show,
   * or else this layout's.
   */
  DateLayout withOrdersOf(Collection<String> decisive, Set<String> all) {
    Map<String, Order> own = voteOnOrders(all);
    own.replaceAll((shape, order) -> orders.getOrDefault(shape, order));
    own.putAll(voteOnOrders(Set.copyOf(decisive)));
    return new DateLayout(own, shortDates, padding);
  }

  Collection<Order> orders() {
    return orders.values();
  }

  /** Whether the date fits only another order than this layout has for it. */
  boolean isContradictedBy(String text) {
    Order only = onlyOrderOf(text);
    return only != null && only != orderOf(text);
  }

  /** Null unless exactly one order explains the date. */
  static Order onlyOrderOf(String text) {
    Matcher date = THREE_NUMBERS.matcher(text);
    return date.lookingAt() ? onlyOrder(date) : null;
  }

  private static Order onlyOrder(Matcher date) {
    int first = Integer.parseInt(part(date, 1));
    int second = Integer.parseInt(part(date, 3));
    int last = Integer.parseInt(part(date, 4));
    boolean day = first <= 31 && second <= 12;
    boolean month = first <= 12 && second <= 31;
    boolean year = second <= 12 && last <= 31 && part(date, 4).length() == 2;
    if ((day ? 1 : 0) + (month ? 1 : 0) + (year ? 1 : 0) != 1) {
      return null;
    }
    return day ? Order.DAY : month ? Order.MONTH : Order.YEAR;
  }

  /** False if the text is read alike in every order. */
  public static boolean dependsOnOrder(String text) {
    return !DateParser.isStandard(text) && THREE_NUMBERS.matcher(text).lookingAt();
  }

  /** The names of the orders and the layouts of short numbers that the source's dates show. */
  public Stream<String> learned() {
    return Stream.concat(
        orders.values().stream().map(Order::name),
        shortDates.stream().filter(layout -> !layout.hasWholeYear()).map(ShortDate::name));
  }

  /** As yyyy, yyyymm or yyyymmdd, without padding. Null if the text cannot be read. */
  public String digits(String text) {
    return withoutPadding(paddedDigits(text));
  }

  /** The same with any padding left in place. */
  public String paddedDigits(String text) {
    return DateParser.digits(text, this);
  }

  public String withoutPadding(String date) {
    if (date == null || date.length() < 8 || padding.isEmpty()) {
      return date;
    }
    int known =
        padding.contains(date.substring(4)) ? 4 : padding.contains(date.substring(6)) ? 6 : 8;
    return date.substring(0, known);
  }

  Order orderOf(String text) {
    Matcher date = orders.isEmpty() ? null : THREE_NUMBERS.matcher(text);
    return date != null && date.lookingAt()
        ? orders.getOrDefault(shape(date), orders.getOrDefault(ANY_SHAPE, Order.DAY))
        : Order.DAY;
  }

  /** Null unless the source's layouts of short numbers give exactly one date. */
  String readShort(String number) {
    String date = null;
    for (ShortDate layout : shortDates) {
      String read = layout.read(number);
      if (read != null && date != null && !read.equals(date)) {
        return null;
      }
      date = read == null ? date : read;
    }
    return date;
  }

  /** The separator, and a "y" for each digit of the last number. */
  private static String shape(Matcher date) {
    return part(date, 2) + "y".repeat(part(date, 4).length());
  }

  /** The first number (1), the separator (2), the second number (3) or the last (4). */
  private static String part(Matcher date, int group) {
    return date.group(date.group(1) == null ? group + 4 : group);
  }

  /** Each date that only one order can explain votes for that order. */
  private static Map<String, Order> voteOnOrders(Set<String> values) {
    Map<String, int[]> votes = new HashMap<>();
    for (String value : values) {
      Matcher date = THREE_NUMBERS.matcher(value);
      if (date.lookingAt()) {
        int[] counts = votes.computeIfAbsent(shape(date), shape -> new int[3]);
        Order only = onlyOrder(date);
        if (only != null) {
          counts[only.ordinal()]++;
        }
      }
    }
    Map<String, Order> orders = new TreeMap<>();
    votes.forEach(
        (shape, counts) -> {
          Order best = Order.DAY;
          for (Order order : Order.values()) {
            best = counts[order.ordinal()] > counts[best.ordinal()] ? order : best;
          }
          orders.put(shape, best);
        });
    return orders;
  }

  /** The layout that explains most numbers, then the one that explains most of the rest, and on. */
  private static Set<ShortDate> shortDates(Set<String> values) {
    List<String> left = new ArrayList<>();
    for (String value : values) {
      Matcher number = SHORT_NUMBER.matcher(value);
      if (number.matches()) {
        left.add(number.group(1));
      }
    }
    double needed = Math.max(MIN_VALUES, MIN_SHARE * left.size());
    if (left.stream().filter(number -> number.startsWith("-")).count() >= needed) {
      // These count days, and programs differ in the day from which they count.
      return EnumSet.noneOf(ShortDate.class);
    }
    left.removeIf(number -> number.startsWith("-") || ShortDate.YYYY.read(number) != null);
    Set<ShortDate> found = EnumSet.of(ShortDate.YYYY);
    while (true) {
      List<ShortDate> best = new ArrayList<>();
      long most = 0;
      for (ShortDate layout : ShortDate.values()) {
        long count = left.stream().map(layout::read).filter(Objects::nonNull).count();
        if (count > most) {
          best.clear();
          most = count;
        }
        if (count == most && (best.isEmpty() || !best.get(0).hasWholeYear())) {
          best.add(layout);
        }
      }
      if (most < needed) {
        return found.size() == 1 ? USUAL.shortDates : found;
      }
      found.addAll(best);
      left.removeIf(number -> best.stream().anyMatch(layout -> layout.read(number) != null));
    }
  }

  private static Set<String> padding(List<String> days) {
    Map<String, Integer> byDayOfYear = countEndings(days, 4);
    Map<String, Integer> byDayOfMonth = countEndings(days, 6);
    Set<String> padding = new TreeSet<>();
    byDayOfYear.forEach(
        (ending, count) -> {
          // Where months are padded, that day is frequent in each of them.
          double inOtherMonths = (byDayOfMonth.get(ending.substring(2)) - count) / 11.0;
          if (count > PADDING_MARGIN + PADDED_YEAR_SHARE * days.size() + 2 * inOtherMonths) {
            padding.add(ending);
          }
        });
    List<String> rest = days.stream().filter(day -> !padding.contains(day.substring(4))).toList();
    countEndings(rest, 6)
        .forEach(
            (ending, count) -> {
              if (count > PADDING_MARGIN + PADDED_MONTH_SHARE * rest.size()) {
                padding.add(ending);
              }
            });
    return padding;
  }

  /** How many dates have each ending, without its commonest date, which may be a placeholder. */
  private static Map<String, Integer> countEndings(List<String> days, int from) {
    Map<String, Integer> byDate = new HashMap<>();
    days.forEach(day -> byDate.merge(day, 1, Integer::sum));
    Map<String, Integer> counts = new HashMap<>();
    Map<String, Integer> commonest = new HashMap<>();
    byDate.forEach(
        (day, count) -> {
          counts.merge(day.substring(from), count, Integer::sum);
          commonest.merge(day.substring(from), count, Math::max);
        });
    counts.replaceAll((ending, count) -> count - commonest.get(ending));
    return counts;
  }

  /** How it differs from {@link #USUAL}, as phrases for a user: "mm/dd/yyyy", "yymmdd". */
  public List<String> peculiarities() {
    List<String> phrases = new ArrayList<>();
    orders.forEach(
        (shape, order) -> {
          if (order == Order.DAY) {
            return;
          }
          String separator = shape.replace("y", "");
          String year = shape.substring(separator.length());
          phrases.add(
              order == Order.MONTH
                  ? String.join(separator, "mm", "dd", year)
                  : String.join(separator, year, "mm", "dd"));
        });
    for (ShortDate layout : shortDates) {
      if (!layout.hasWholeYear()) {
        phrases.add(
            layout == ShortDate.SPREADSHEET
                ? "a spreadsheet's serial numbers"
                : layout.name().toLowerCase(Locale.ROOT));
      }
    }
    for (String ending : padding) {
      phrases.add(
          ending.length() == 2
              ? "months padded with day " + ending
              : "years padded with " + ending.substring(0, 2) + "-" + ending.substring(2));
    }
    return phrases;
  }

  public void writeTo(ByteWriter out) {
    out.varint(orders.size());
    orders.forEach((shape, order) -> out.string(shape).varint(order.ordinal()));
    out.varint(shortDates.size());
    shortDates.forEach(layout -> out.varint(layout.ordinal()));
    out.varint(padding.size());
    padding.forEach(out::string);
  }

  public static DateLayout read(ByteReader in) {
    DateLayout layout =
        new DateLayout(new TreeMap<>(), EnumSet.noneOf(ShortDate.class), new TreeSet<>());
    for (int left = in.items(); left > 0; left--) {
      layout.orders.put(in.string(), Order.values()[in.count()]);
    }
    for (int left = in.items(); left > 0; left--) {
      layout.shortDates.add(ShortDate.values()[in.count()]);
    }
    for (int left = in.items(); left > 0; left--) {
      layout.padding.add(in.string());
    }
    return layout;
  }
}
