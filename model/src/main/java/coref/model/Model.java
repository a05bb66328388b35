package coref.model;

import coref.model.factors.Weights;
import coref.model.features.Features;
import coref.model.fitting.Fit;
import coref.model.fitting.Observation;
import java.util.Arrays;
import java.util.List;

/** Frozen weights that turn mentions into summaries. Immutable, and of bounded size. */
public final class Model {
  /** Scores are integers in units of one nat divided by this. */
  public static final int NAT = 1024;

  private static final int MAGIC = 0x4c444d43;

  /** Raise it whenever the bytes, the features or the factors change. */
  private static final int FORMAT = 15;

  /** More rounds change little, and let relatives pass for noise. */
  private static final int ROUNDS = 4;

  /** How many mentions all rounds together may resolve. A small sample needs more rounds. */
  private static final int SEARCHED = 40_000;

  /** Finds a partition with a high score. Fitting calls it between estimates. */
  public interface Search {
    /** For each single-mention summary, the index of its entity. The summaries stay unchanged. */
    int[] partition(Model model, List<Summary> mentions);
  }

  private final long corpusSize;
  private final Weights persons;
  private final Weights companies;
  private final CommonValues common;
  private volatile String version;

  private Model(long corpusSize, Weights persons, Weights companies) {
    this(corpusSize, persons, companies, CommonValues.NONE);
  }

  private Model(long corpusSize, Weights persons, Weights companies, CommonValues common) {
    this.common = common;
    this.corpusSize = corpusSize;
    this.persons = persons;
    this.companies = companies;
  }

  /**
   * Fits without labels, by hard EM: resolves the sample, estimates the weights as if the result
   * were true, and repeats. The same sample gives the same bytes, on any JVM.
   */
  public static Model fit(Sample sample, Search search) {
    Fit persons = sample.fit(Mention.Type.PERSON);
    Fit companies = sample.fit(Mention.Type.COMPANY);
    Model model = new Model(sample.offered(), persons.guess(), companies.guess());
    int sampled = persons.observations().size() + companies.observations().size();
    int rounds = Math.max(1, Math.min(ROUNDS, SEARCHED / (sampled + 1)));
    for (int round = 0; round < rounds; round++) {
      model =
          new Model(
              sample.offered(),
              persons.estimate(model.resolve(persons, model.persons, search)),
              companies.estimate(model.resolve(companies, model.companies, search)));
    }
    return model;
  }

  private int[] resolve(Fit fit, Weights weights, Search search) {
    List<Summary> mentions =
        fit.observations().stream()
            .map(Observation::features)
            .map(features -> Summary.of(features, weights, common))
            .toList();
    return mentions.isEmpty() ? new int[0] : search.partition(this, mentions);
  }

  /** The summary of one mention, with its keys. */
  public Summary summarize(Mention mention) {
    return Summary.of(Features.of(mention), weights(mention.type()), common);
  }

  Weights weights(Mention.Type type) {
    return type == Mention.Type.PERSON ? persons : companies;
  }

  public CommonValues commonValues() {
    return common;
  }

  /**
   * The same weights, and these common values too. Stored summaries stay valid under it, but for
   * those of mentions for which the list {@linkplain CommonValues#differsFor differs}.
   */
  public Model with(CommonValues more) {
    return new Model(corpusSize, persons, companies, common.with(more));
  }

  /** A summary of no mentions, to add others to. */
  public Summary empty() {
    return new Summary();
  }

  /** Reads what {@link Summary#writeTo} wrote under this model. */
  public Summary read(ByteReader in) {
    return Summary.read(in, persons, companies, null);
  }

  /** The format of the models that this build fits and reads. */
  public static int format() {
    return FORMAT;
  }

  /** The format of a saved model, or 0 if the bytes are no model. */
  public static int formatOf(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    return bytes.length >= 2 * Integer.BYTES && in.fixed32() == MAGIC ? in.fixed32() : 0;
  }

  /** The {@link #version} of a model of any format. */
  public static String versionOf(byte[] bytes) {
    return Long.toHexString(Hashes.of(bytes));
  }

  /** A short name that changes whenever the bytes do. */
  public String version() {
    if (version == null) {
      version = versionOf(toBytes());
    }
    return version;
  }

  /** How many mentions the corpus had when this was fitted. */
  public long corpusSize() {
    return corpusSize;
  }

  /**
   * A magic number, the format, the corpus's size, each type's weights, the common values, and a
   * checksum.
   */
  public byte[] toBytes() {
    ByteWriter out = new ByteWriter().fixed32(MAGIC).fixed32(FORMAT).varint(corpusSize);
    persons.writeTo(out);
    companies.writeTo(out);
    common.writeTo(out);
    return out.fixed64(Hashes.of(out.toBytes())).toBytes();
  }

  /** Reads {@link #toBytes}, or throws {@link BadInputException} if it is no intact model. */
  public static Model fromBytes(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    if (bytes.length < 16 || in.fixed32() != MAGIC) {
      throw new BadInputException("not a model; use the file \"model\" that coref export writes");
    }
    int format = in.fixed32();
    if (format != FORMAT) {
      throw new BadInputException(
          "the model has format " + format + ", and this coref reads " + FORMAT + "; fit it again");
    }
    int end = bytes.length - Long.BYTES;
    if (Hashes.of(Arrays.copyOf(bytes, end))
        != new ByteReader(Arrays.copyOfRange(bytes, end, bytes.length)).fixed64()) {
      throw new BadInputException("the model is damaged: its checksum is wrong; copy it again");
    }
    try {
      return new Model(
          in.varint(), Weights.read(in, true), Weights.read(in, false), CommonValues.read(in));
    } catch (IndexOutOfBoundsException e) {
      throw new BadInputException("the model was not written by coref; fit it again");
    }
  }
}
