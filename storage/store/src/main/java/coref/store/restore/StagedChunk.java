package coref.store.restore;

import com.fasterxml.jackson.databind.JsonNode;
import com.github.luben.zstd.Zstd;
import coref.common.BadInputException;
import coref.dataflow.codec.ByteWriter;
import coref.dataflow.codec.Hashes;
import coref.inference.schema.ErasedId;
import coref.inference.schema.PartyFingerprint;
import coref.inference.schema.Withdrawal;
import coref.inference.stages.decisions.DecisionState;
import coref.model.mentions.LineReader;
import coref.model.mentions.MentionJson;
import coref.store.BlobStore;
import coref.store.export.BindingLine;
import coref.store.export.DecisionJson;
import coref.store.export.ExportFile;
import coref.store.export.ExportFolder;
import coref.store.export.FormerIdsLine;
import coref.store.export.IdLines;
import coref.store.export.LoadFlags;
import coref.store.export.WithdrawalLine;
import java.io.IOException;
import java.io.InputStream;
import java.io.Serializable;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Some lines of an export, or its model, as a staged blob. Lines are checked on arrival and kept in
 * binary form, so the distributor never meets a bad one.
 *
 * @param kind the label of an {@link ExportFile}, or one of the constants here
 * @param blob its id, as text, since JSON's numbers are not exact in every language
 * @param checksum of the blob. An id may be given out again after a restart
 */
public record StagedChunk(String kind, String blob, String checksum) implements Serializable {
  public static final String MODEL = "model";

  /** Entries of the audit trail, each as it will be stored. */
  public static final String TRAIL = "audit";

  /** Lines of {@link coref.store.export.ConfirmedOrders}. */
  public static final String ORDERS = "orders";

  /** A {@link RestoredAccess.StagedRestrictions}. */
  public static final String RESTRICTIONS = "restrictions";

  /** What is to be taken from a backup. It stands in place of an export's lines. */
  public static final String BACKUP = "backup";

  /** Who has asked for that. */
  public static final String REQUESTER = "requester";

  /** That backup's table of users. */
  public static final String USERS = "users";

  /** A {@link coref.store.backup.BackupBranch#erasedOnlyElsewhere}, as a list in JSON. */
  public static final String OTHER_ERASURES = "other-erasures";

  /** The kinds that the service stages itself. */
  public static final List<String> OF_BACKUPS = List.of(BACKUP, REQUESTER, USERS, OTHER_ERASURES);

  private static final List<String> STORED_AS_GIVEN =
      List.of(MODEL, TRAIL, ORDERS, RESTRICTIONS, BACKUP, REQUESTER, USERS, OTHER_ERASURES);

  /** About how much text a client should send in one. */
  public static final int TARGET_BYTES = 4 << 20;

  private static final Pattern BLOB = Pattern.compile("[0-9]{1,19}");
  private static final Pattern CHECKSUM = Pattern.compile("[0-9a-f]{16}");

  public StagedChunk {
    if (kind == null || !STORED_AS_GIVEN.contains(kind)) {
      ExportFile.withLabel(kind);
    }
    if (blob == null
        || checksum == null
        || !BLOB.matcher(blob).matches()
        || !CHECKSUM.matcher(checksum).matches()) {
      throw new BadInputException("a chunk is not as its upload was answered; send it unchanged");
    }
  }

  /** Checks and stores a body, as durably as a mention. */
  static StagedChunk store(String kind, InputStream body, BlobStore blobs) throws IOException {
    byte[] packed =
        Zstd.compress(
            STORED_AS_GIVEN.contains(kind)
                ? body.readAllBytes()
                : encode(ExportFile.withLabel(kind), body),
            1);
    return new StagedChunk(
        kind, Long.toString(blobs.write(packed, BlobStore.STAGED)), checksumOf(packed));
  }

  private static byte[] encode(ExportFile kind, InputStream body) throws IOException {
    ByteWriter out = new ByteWriter();
    LineReader lines = ExportFolder.lines(body);
    try {
      while (lines.next()) {
        encode(kind, lines, out);
      }
    } catch (BadInputException e) {
      throw new BadInputException("line " + lines.number() + ": " + e.getMessage());
    }
    return out.toBytes();
  }

  private static void encode(ExportFile kind, LineReader line, ByteWriter out) {
    switch (kind) {
      case MENTIONS, CONFLICTS, SUPERSEDED -> line.mention().writeTo(out);
      case ERASURES -> {
        JsonNode json = DecisionJson.parse(line.bytes());
        int bits = json.path("fingerprint").asInt(-1);
        new ErasedId(
                MentionJson.checkId(json.path("id").textValue()),
                bits < 0 ? null : new PartyFingerprint(bits),
                json.path("revision").asLong())
            .toTombstone()
            .writeTo(out);
      }
      case WITHDRAWALS -> {
        Withdrawal withdrawal = WithdrawalLine.parse(line.bytes());
        withdrawal.parts().forEach(part -> part.writeTo(out));
        if (withdrawal.body() != null) {
          withdrawal.body().writeTo(out);
        }
      }
      case DECISIONS -> {
        DecisionState state = DecisionJson.parseState(DecisionJson.parse(line.bytes()));
        out.bytes(state.toRow());
      }
      case QUARANTINE -> {
        JsonNode json = DecisionJson.parse(line.bytes());
        out.string(json.path("id").asText()).string(json.path("error").asText());
      }
      case ASSIGNMENTS -> {
        String[] columns = columns(line);
        out.string(columns[0]).fixed64(IdLines.entity(columns[1]));
      }
      case BINDINGS -> {
        BindingLine bound = BindingLine.parse(line.bytes());
        out.string(bound.mention()).longs(bound.ends());
      }
      case LOADED -> {
        JsonNode json = DecisionJson.parse(line.bytes());
        LoadFlags flags = LoadFlags.in(json);
        out.string(json.path("id").asText())
            .varint(flags.guarded() ? 1 : 0)
            .varint(flags.revisioned() ? 1 : 0)
            .varint(flags.substitute() ? 1 : 0)
            .varint(json.path("ambiguous_filing").asInt());
      }
      case FORMER_IDS -> {
        FormerIdsLine former = FormerIdsLine.parse(line.bytes());
        out.string(former.mention()).bytes(former.ids().toRow());
      }
      case REDIRECTS -> {
        String[] columns = columns(line);
        long id = IdLines.entity(columns[0]);
        out.fixed64(id).bytes(IdLines.redirectRow(id, columns[1]));
      }
      case ID_HISTORIES -> {
        String[] columns = columns(line);
        long id = IdLines.entity(columns[0]);
        out.fixed64(id).bytes(IdLines.historyRow(id, columns[1]));
      }
    }
  }

  private static String[] columns(LineReader line) {
    return ExportFolder.columns(new String(line.bytes(), StandardCharsets.UTF_8));
  }

  long id() {
    return Long.parseUnsignedLong(blob);
  }

  /** The lines of an {@link ExportFile} as {@link #encode} wrote them, or else the given bytes. */
  public byte[] read(BlobStore blobs) throws IOException {
    byte[] packed = blobs.read(id());
    if (!checksumOf(packed).equals(checksum)) {
      throw new IOException(
          "the uploaded chunk "
              + blob
              + " is damaged; run `coref restore --abort`, and restore again");
    }
    return Zstd.decompress(packed, Math.toIntExact(Zstd.getFrameContentSize(packed)));
  }

  private static String checksumOf(byte[] packed) {
    return HexFormat.of().toHexDigits(Hashes.of(packed));
  }
}
