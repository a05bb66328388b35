package coref.batch.registers;

import com.fasterxml.jackson.databind.JsonNode;
import coref.dataflow.codec.Hashes;
import coref.model.mentions.Relation;
import coref.model.mentions.RelationJson;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A file of Senzing's records. A relation is a <i>pointer</i> to the record that has an
 * <i>anchor</i> with the same domain and key. Its role is free text.
 */
public final class SenzingRegister implements RegisterFile {
  private static final Pattern SHARE =
      Pattern.compile("\\d[\\d.,]*(\\s*%?\\s*-\\s*\\d[\\d.,]*)?\\s*%");
  private static final Pattern OWNS =
      Pattern.compile(
          "owns|((ultimate_)?beneficial_|majority_|minority_|sole_)?(owner|ownership|shareholder|shareholding)(_of|_of_shares)?");

  /** A subsidiary points to its parents. A bare "parent" may be a relative. */
  private static final Pattern OWNED =
      Pattern.compile(
          "(is_)?(owned(_or)?(_controlled)?_by|subsidiary_of|(directly|ultimately)_consolidated_by)|(direct|ultimate|global)_parent");

  private static final Pattern DIRECTS = Pattern.compile("directs|director(_of)?");

  private record Anchor(String domain, String key) {
    /** The id of the record, if its anchor is its DATA_SOURCE and RECORD_ID as is usual. */
    String usualId() {
      return domain + ":" + key;
    }
  }

  private record Pointer(String id, Anchor anchor, String role, String start, String end) {}

  private final RegisterRelations relations = new RegisterRelations();

  /** The ids of the records that have an anchor other than the usual one. */
  private final Map<Anchor, List<String>> unusualAnchors = new HashMap<>();

  private final Set<String> unusualDomains = new HashSet<>();
  private final LongSet usualAnchors = new LongOpenHashSet();
  private final List<Pointer> pointers = new ArrayList<>();

  @Override
  public void survey(JsonNode record) {
    String id = SenzingRecords.idOf(record);
    if (id.isBlank()) {
      return;
    }
    SenzingRecords attributes = SenzingRecords.of(record);
    // A record without a type gets one by an option, or else is refused.
    relations.addRecord(id, attributes.type().isEmpty() ? "company" : attributes.type());
    for (Map<String, String> group : attributes.groups()) {
      if (group.containsKey("REL_ANCHOR_KEY")) {
        addAnchor(anchor(group, "REL_ANCHOR_"), id);
      }
      if (group.containsKey("REL_POINTER_KEY")) {
        pointers.add(
            new Pointer(
                id,
                anchor(group, "REL_POINTER_"),
                group.getOrDefault("REL_POINTER_ROLE", ""),
                group.getOrDefault("REL_POINTER_FROM_DATE", ""),
                group.getOrDefault("REL_POINTER_THRU_DATE", "")));
      }
    }
  }

  private static Anchor anchor(Map<String, String> group, String prefix) {
    return new Anchor(
        group.getOrDefault(prefix + "DOMAIN", "").strip(), group.get(prefix + "KEY").strip());
  }

  private void addAnchor(Anchor anchor, String id) {
    if (anchor.usualId().equals(id)) {
      usualAnchors.add(Hashes.of(id));
    } else {
      unusualAnchors.computeIfAbsent(anchor, absent -> new ArrayList<>(1)).add(id);
      unusualDomains.add(anchor.domain);
    }
  }

  @Override
  public List<String> endSurvey() {
    long lost = 0;
    for (Pointer pointer : pointers) {
      List<String> targets = targetsOf(pointer.anchor);
      targets.forEach(target -> add(pointer, target));
      lost += targets.isEmpty() ? 1 : 0;
    }
    pointers.clear();
    List<String> notes = new ArrayList<>(relations.assign());
    if (lost > 0) {
      notes.add("relations left out, since this file lacks their anchors: " + lost);
    }
    return notes;
  }

  /** An anchor in another file is taken to be a usual one, unless this file speaks against that. */
  private List<String> targetsOf(Anchor anchor) {
    List<String> targets = new ArrayList<>(unusualAnchors.getOrDefault(anchor, List.of()));
    if (usualAnchors.contains(Hashes.of(anchor.usualId()))
        || (!anchor.domain.isEmpty() && !unusualDomains.contains(anchor.domain))) {
      targets.add(anchor.usualId());
    }
    return targets;
  }

  private void add(Pointer pointer, String target) {
    StatedTerms terms = new StatedTerms().role(pointer.role);
    Matcher share = SHARE.matcher(StatedTerms.cut(pointer.role, RelationJson.MAX_ROLE_LENGTH));
    if (share.find()) {
      terms.share(share.group());
    }
    terms.start(pointer.start).end(pointer.end);
    String words =
        share
            .replaceAll(" ")
            .toLowerCase(Locale.ROOT)
            .replaceAll("[^\\p{L}\\p{N}]+", " ")
            .strip()
            .replace(' ', '_');
    boolean isOwned = OWNED.matcher(words).matches();
    relations.add(
        pointer.id,
        new Relation(target, !isOwned, isOwned ? Relation.OWNS : kindOf(words), terms.build()));
  }

  private static String kindOf(String words) {
    if (OWNS.matcher(words).matches()) {
      return Relation.OWNS;
    }
    if (DIRECTS.matcher(words).matches()) {
      return Relation.DIRECTS;
    }
    return words.isEmpty() ? "linked" : StatedTerms.cut(words, RelationJson.MAX_KIND_LENGTH);
  }

  @Override
  public Optional<Party> read(JsonNode record) {
    return Optional.of(relations.addTo(SenzingRecords.read(record)));
  }
}
