package coref.inference.stages.admission;

import coref.dataflow.codec.ByteWriter;
import coref.inference.schema.ShardLookup;
import coref.model.corrections.PartyComparison;
import coref.model.mentions.Mention;
import coref.model.mentions.MentionJson;
import coref.model.mentions.Source;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** One of the bodies that were sent under an id, with what ranks it among the others. */
public final class RankedBody {
  /** Ascending by revision, and within a revision by load. Bodies that tie are a conflict. */
  static final Comparator<RankedBody> BY_VERSION =
      Comparator.comparingLong(RankedBody::revision).thenComparingLong(RankedBody::rank);

  private static final Comparator<RankedBody> WINNER_FIRST =
      Comparator.comparing(RankedBody::id)
          .thenComparing(BY_VERSION.reversed())
          .thenComparing(RankedBody::json, Arrays::compareUnsigned)
          .thenComparing(RankedBody::row, Arrays::compareUnsigned);

  /**
   * The order in which one pass takes the bodies of an id. Loads go as they began, so that each is
   * compared with the row that it would replace, and then come the bodies that no load ranks.
   */
  public static final Comparator<RankedBody> ADMISSION_ORDER =
      Comparator.comparing(RankedBody::id)
          .thenComparing(Comparator.comparingLong(RankedBody::revision).reversed())
          .thenComparing(body -> body.rank() == 0)
          .thenComparingLong(RankedBody::load)
          .thenComparing(WINNER_FIRST);

  private final byte[] row;
  private final Mention mention;
  private final Mention canonical;
  private final Verdict verdict;
  private byte[] json;

  public RankedBody(byte[] row) {
    this(row, Verdict.OPEN);
  }

  public RankedBody(byte[] row, Verdict verdict) {
    this.verdict = verdict;
    this.row = row;
    mention = ShardLookup.mentionOf(row);
    canonical =
        (mention.extra().isEmpty() ? mention : MentionJson.withoutLayout(mention)).inLoad(0);
  }

  static RankedBody of(Mention mention) {
    return new RankedBody(rowOf(mention));
  }

  public static byte[] rowOf(Mention mention) {
    ByteWriter out = new ByteWriter();
    mention.writeTo(out);
    return out.toBytes();
  }

  public Mention mention() {
    return mention;
  }

  Verdict verdict() {
    return verdict;
  }

  public String id() {
    return mention.id();
  }

  public long revision() {
    return mention.revision();
  }

  public long load() {
    return mention.load();
  }

  /** Its place within its revision. */
  public long rank() {
    return mention.revisioned() ? 0 : load();
  }

  boolean isOfLaterLoadThan(RankedBody other) {
    return rank() == other.rank() ? load() > other.load() : rank() > other.rank();
  }

  /** Whether its sender vouches that its id means the stored mention. */
  boolean sharesIds() {
    return load() > 0 && !mention.guarded();
  }

  /** Only {@link AdmitMentionsStage#asSubstitute} makes a body that is guarded, and of no load. */
  public boolean isSubstitute() {
    return load() == 0 && mention.guarded();
  }

  /** Whether the other only stands in for a lost mention, and names another party than this. */
  boolean displacesSubstitute(RankedBody other) {
    return other.isSubstitute()
        && !isSubstitute()
        && PartyComparison.areStrangers(mention, other.mention);
  }

  /** The binary form, as it was sent. */
  public byte[] row() {
    return row;
  }

  byte[] rowWithoutLoad() {
    Mention bare = mention.inLoad(0);
    return bare.equals(mention) ? row : rowOf(bare);
  }

  /**
   * The bytes by whose hash it may be filed. It is filed under the first from now on. The others
   * are those of a filing without its source, and of a conflict in the record's format 4.
   */
  List<byte[]> contents() {
    Stream<byte[]> laidOut =
        mention.extra().equals(canonical.extra()) ? Stream.empty() : Stream.of(rowWithoutLoad());
    return Stream.concat(Source.spellingsOf(canonical).stream().map(RankedBody::rowOf), laidOut)
        .toList();
  }

  /**
   * Whether the two differ at most in their load, in the layout of their JSON, and in whether the
   * source's name stands in front of the filing.
   */
  public boolean repeats(RankedBody other) {
    return canonical.equals(other.canonical) || qualifies(other) || other.qualifies(this);
  }

  /** Whether this is the other one, with the source's name in front of its filing. */
  boolean qualifies(RankedBody other) {
    return Source.spellingsOf(canonical).indexOf(other.canonical) > 0;
  }

  /**
   * The same without the source's name in its filing, if the other has that filing so. The other
   * mentions of a stored filing may not be sent again, so only a sender who vouches moves this one.
   */
  RankedBody inFilingOf(RankedBody other) {
    if (sharesIds()) {
      return this;
    }
    return Source.spellingsOf(mention).stream()
        .skip(1)
        .filter(spelling -> spelling.doc().equals(other.mention.doc()))
        .findFirst()
        .map(spelling -> new RankedBody(rowOf(spelling), verdict))
        .orElse(this);
  }

  boolean beats(RankedBody other) {
    return WINNER_FIRST.compare(this, other) < 0;
  }

  private byte[] json() {
    if (json == null) {
      json = MentionJson.toBytes(canonical);
    }
    return json;
  }
}
