package coref.query.screening;

import static java.util.concurrent.CompletableFuture.completedFuture;

import coref.inference.schema.EntityIds;
import coref.model.features.MentionAttributes;
import coref.model.mentions.Mention;
import coref.query.SnapshotReader;
import coref.query.index.EntityPreview;
import coref.query.index.NamePostingList;
import coref.query.names.NameSpelling;
import coref.query.names.SearchName;
import coref.query.postings.TermFilter;
import coref.query.shard.EntityPreviewQuery;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Completes the evidence for one entity with the texts that matched, of which the index has only
 * hashes. It tries the entity's usual name, then the names in its profile, and only then reads its
 * first mentions. Each name that it sees may raise the score.
 */
final class EvidenceReader {
  private final SnapshotReader reader;
  private final List<SoughtName> sought;
  private final EntityPreview entity;
  private final RowEvidence evidence;
  private final Set<String> seen = new HashSet<>();

  EvidenceReader(
      SnapshotReader reader, List<SoughtName> sought, EntityPreview entity, RowEvidence evidence) {
    this.reader = reader;
    this.sought = sought;
    this.entity = entity;
    this.evidence = evidence;
  }

  CompletableFuture<Void> readUsualName() {
    compare(entity.name(), false);
    return completedFuture(null);
  }

  CompletableFuture<Void> read(Executor executor) {
    compare(entity.name(), false);
    CompletableFuture<Void> spellings =
        !lacksName() || entity.size() == 1
            ? completedFuture(null)
            : reader
                .shards()
                .query(new EntityPreviewQuery(EntityIds.parse(entity.id()), TermFilter.NONE))
                .thenAcceptAsync(
                    profile ->
                        profile.ifPresent(it -> it.spellings().forEach(s -> compare(s, false))),
                    executor);
    return spellings.thenCompose(
        done ->
            lacksName() || evidence.values.stream().anyMatch(it -> it.terms().length > 0)
                ? reader.firstMentions(entity).thenAcceptAsync(this::compare, executor)
                : completedFuture(null));
  }

  /** An entity that was not found by a name may have one that is nearer than those seen. */
  private boolean lacksName() {
    return evidence.list == null
        ? !sought.isEmpty() && evidence.nameScore < SearchName.EXACT
        : evidence.name == null && evidence.nameScore >= RowCandidate.NOTABLE_NAME;
  }

  private void compare(List<Mention> mentions) {
    mentions.forEach(mention -> compare(NameSpelling.of(mention).text(), false));
    for (Mention mention : mentions) {
      NameSpelling.allOf(mention).forEach(name -> compare(name.text(), true));
    }
    List<Map<String, String>> attrs = mentions.stream().map(MentionAttributes::withParts).toList();
    evidence.values.replaceAll(it -> it.terms().length == 0 ? it : RowValues.asStored(it, attrs));
  }

  private void compare(String text, boolean isAlias) {
    if (!seen.add(text) || (evidence.name != null && evidence.nameScore == SearchName.EXACT)) {
      return;
    }
    for (SearchName stored : SearchName.readings(new NameSpelling(entity.type(), text))) {
      long list = NamePostingList.keyOf(stored, entity.type());
      boolean matched = evidence.name == null && evidence.list != null && evidence.list == list;
      for (SoughtName name :
          evidence.nameScore == SearchName.EXACT ? List.<SoughtName>of() : sought) {
        int score = name.score(stored);
        if (score > evidence.nameScore) {
          evidence.nameScore = score;
          evidence.rowName = name.text();
          matched = true;
        }
      }
      if (matched) {
        evidence.name = text;
        evidence.isAlias = isAlias;
      }
    }
  }
}
