package coref.store.backup;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import coref.store.BlobStore;
import coref.store.snapshot.FormatVersions;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.Segment;
import coref.store.worker.BlobModelStore;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/**
 * The files of one service's backup:
 *
 * <pre>
 * coref-backup.json   the format, and whose backup it is. It is written first, and only once
 * points/             a {@link BackupPoint} for each completed backup
 * manifests/EPOCH     the snapshots that are kept whole
 * segments/, models/  what those name, byte for byte
 * log/                {@link LogPiece}s
 * access/             the {@link AccessArchive}
 * </pre>
 *
 * @param owner names the service and its history
 */
public record Backup(String address, String owner, BackupTarget target) {
  public static final String MARKER = "coref-backup.json";

  private static final int FORMAT = 1;
  private static final String MANIFESTS = "manifests/";
  private static final String MODELS = "models/";
  static final String SEGMENTS = "segments/";

  /** Each names files of later ones only, so that is the order in which to delete. */
  static final List<String> EXPIRING_FOLDERS =
      List.of(PointName.FOLDER, MANIFESTS, LogPiece.FOLDER, MODELS, SEGMENTS);

  static final ObjectMapper JSON =
      new ObjectMapper().disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

  private record Marker(int format, String owner) {}

  /** The backup at this address, whoever has made it. */
  public static Backup open(String address) throws IOException {
    BackupTarget target = BackupTarget.at(address);
    Marker marker =
        markerIn(target)
            .orElseThrow(
                () ->
                    new BackupRefusedException(
                        "There is no backup in %s: it has no %s.%s"
                            .formatted(
                                address,
                                MARKER,
                                address.startsWith(BackupTarget.S3)
                                    ? ""
                                    : " A folder has to be mounted at that path on every node of the service.")));
    if (marker.format != FORMAT) {
      throw new BackupRefusedException(
          "The backup in %s was made by a newer version of coref.".formatted(address));
    }
    return new Backup(address, marker.owner, target);
  }

  /** The same, if it is this owner's. */
  public static Backup openOwn(String address, String owner) throws IOException {
    Backup backup = open(address);
    if (!owner.equals(backup.owner)) {
      throw new BackupRefusedException(
          address
              + " holds the backup of another service, or of the one that this was restored from. Name a new target. Nothing was changed.");
    }
    return backup;
  }

  /** The same, but an empty target becomes this owner's. */
  public static Backup claim(String address, String owner) throws IOException {
    BackupTarget target = BackupTarget.at(address);
    if (markerIn(target).isEmpty()) {
      List<String> others = new ArrayList<>();
      // An interrupted claim may have left a temporary file.
      target.list("", (name, bytes) -> name.contains(MARKER) || !others.add(name));
      if (!others.isEmpty()) {
        throw new BackupRefusedException(
            address
                + " holds files that are no backup. Name a target that is new or empty. Nothing was changed.");
      }
      target.putFirst(MARKER, JSON.writeValueAsBytes(new Marker(FORMAT, owner)));
    }
    return openOwn(address, owner);
  }

  private static Optional<Marker> markerIn(BackupTarget target) throws IOException {
    try {
      return Optional.ofNullable(JSON.readValue(target.read(MARKER), Marker.class));
    } catch (NoSuchFileException e) {
      return Optional.empty();
    } catch (JsonProcessingException e) {
      throw BackupRefusedException.damaged(MARKER, e);
    }
  }

  /** The completed backups, the oldest first. */
  public List<PointName> points() throws IOException {
    return names(PointName.FOLDER).stream()
        .flatMap(file -> PointName.parse(file).stream())
        .sorted(Comparator.comparingLong(PointName::number))
        .toList();
  }

  /** Those of them whose snapshot is kept whole. The others are reached through the log. */
  public List<PointName> wholeAmong(List<PointName> points) throws IOException {
    Set<String> manifests = Set.copyOf(names(MANIFESTS));
    return points.stream()
        .filter(point -> manifests.contains(manifestFile(point.epoch())))
        .toList();
  }

  List<String> names(String folder) throws IOException {
    List<String> names = new ArrayList<>();
    target.list(folder, (name, bytes) -> names.add(name));
    return names;
  }

  public BackupPoint point(PointName name) throws IOException {
    return JSON.readValue(readPacked(name.file()), BackupPoint.class);
  }

  public Manifest manifest(long epoch) throws IOException {
    byte[] bytes = read(manifestFile(epoch));
    try {
      return Manifest.fromBytes(bytes);
    } catch (FormatVersions.FormatTooNewException e) {
      throw new BackupRefusedException("The backup cannot be read: " + e.getMessage() + ".", e);
    } catch (IOException e) {
      throw BackupRefusedException.damaged(manifestFile(epoch), e);
    }
  }

  /** The model at an address that one of the backup's manifests names. */
  public byte[] model(String modelAddress) throws IOException {
    byte[] bytes = read(modelFile(modelAddress));
    if (!BlobModelStore.isAt(modelAddress, bytes)) {
      throw BackupRefusedException.damaged(modelFile(modelAddress), null);
    }
    return bytes;
  }

  /** Returns how many bytes it wrote, which is none if the backup has the model intact. */
  public long addModel(String modelAddress, BlobStore blobs) throws IOException {
    try {
      var unused = model(modelAddress);
      return 0;
    } catch (BackupRefusedException missing) {
      byte[] bytes = BlobModelStore.bytesOf(blobs, modelAddress);
      target.put(modelFile(modelAddress), bytes);
      return bytes.length;
    }
  }

  /** Completes a backup, all of whose other files are stored. Returns how many bytes it wrote. */
  public long commit(BackupPoint point, Manifest snapshot) throws IOException {
    byte[] manifest = snapshot.toBytes();
    target.put(manifestFile(snapshot.epoch()), manifest);
    return manifest.length + putPacked(point.name().file(), JSON.writeValueAsBytes(point));
  }

  /** Compresses the bytes, with a checksum. Returns their size then. */
  long putPacked(String file, byte[] bytes) throws IOException {
    ByteArrayOutputStream packed = new ByteArrayOutputStream();
    try (OutputStream out = new GZIPOutputStream(packed)) {
      out.write(bytes);
    }
    target.put(file, packed.toByteArray());
    return packed.size();
  }

  byte[] readPacked(String file) throws IOException {
    byte[] packed = read(file);
    try (InputStream in = new GZIPInputStream(new ByteArrayInputStream(packed))) {
      return in.readAllBytes();
    } catch (IOException e) {
      throw BackupRefusedException.damaged(file, e);
    }
  }

  private byte[] read(String file) throws IOException {
    try (InputStream in = get(file)) {
      return in.readAllBytes();
    }
  }

  InputStream get(String file) throws IOException {
    try {
      return target.get(file);
    } catch (NoSuchFileException e) {
      throw BackupRefusedException.damaged(file, e);
    }
  }

  /** It reads the whole file. */
  public boolean hasIntact(Segment segment) throws IOException {
    try {
      copy(segment, OutputStream.nullOutputStream());
      return true;
    } catch (BackupRefusedException damaged) {
      return false;
    }
  }

  /** Writes out a segment's bytes, and then fails unless they were the right ones. */
  void copy(Segment segment, OutputStream out) throws IOException {
    try (CheckedInputStream in = new CheckedInputStream(get(segmentFile(segment)), new CRC32C())) {
      if (in.transferTo(out) != segment.bytes()
          || (int) in.getChecksum().getValue() != segment.checksum()) {
        throw BackupRefusedException.damaged(segmentFile(segment), null);
      }
    }
  }

  static String manifestFile(long epoch) {
    return MANIFESTS + epoch;
  }

  static String modelFile(String modelAddress) {
    return MODELS + modelAddress.replaceAll("\\W", "-");
  }

  /** A blob's id alone would not do, since {@code serve} may give that out again. */
  static String segmentFile(Segment segment) {
    HexFormat hex = HexFormat.of();
    String checksum = hex.toHexDigits(segment.checksum());
    return SEGMENTS
        + checksum.substring(0, 2)
        + "/"
        + segment.blob()
        + "-"
        + checksum
        + hex.toHexDigits(segment.salt());
  }
}
