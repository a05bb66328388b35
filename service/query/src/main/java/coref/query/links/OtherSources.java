package coref.query.links;

import static java.util.concurrent.CompletableFuture.completedFuture;

import coref.model.mentions.Mention;
import coref.query.shard.ConfidenceQueries.MentionIdQuery;
import coref.query.shard.EntityOfMentionQuery.HasAmbiguousFiling;
import coref.query.shard.PostingsQuery;
import coref.query.shard.ShardClient;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Two sources that both number their filings from 1 were stored alike, by version 0.2.0, as two
 * that describe the same filings. So such a filing links only mentions of one source.
 */
final class OtherSources {
  private record Member(String doc, long handle) {}

  private OtherSources() {}

  /** The handles in these filings that are not to be linked to the entity of {@code own}. */
  static CompletableFuture<Set<Long>> in(
      Map<String, PostingsQuery.Answer> filings, List<Mention> own, ShardClient shards) {
    List<Mention> shared = own.stream().filter(Mention::isInSharedFiling).toList();
    if (shared.isEmpty()) {
      return completedFuture(Set.of());
    }
    return shards
        .queryAll(shared.stream().map(it -> new HasAmbiguousFiling(it.id())).toList())
        .thenCompose(
            ambiguous -> {
              Map<String, Set<String>> ownSources = new HashMap<>();
              for (int i = 0; i < shared.size(); i++) {
                if (ambiguous.get(i)) {
                  ownSources
                      .computeIfAbsent(shared.get(i).doc(), doc -> new HashSet<>(Set.of("")))
                      .add(shared.get(i).feed());
                }
              }
              return ofOtherSources(filings, ownSources, shards);
            });
  }

  private static CompletableFuture<Set<Long>> ofOtherSources(
      Map<String, PostingsQuery.Answer> filings,
      Map<String, Set<String>> ownSources,
      ShardClient shards) {
    List<Member> members = new ArrayList<>();
    for (String doc : ownSources.keySet()) {
      filings.get(doc).range().postings().forEach(it -> members.add(new Member(doc, it.member())));
    }
    return shards
        .queryAll(members.stream().map(it -> new MentionIdQuery(it.handle)).toList())
        .thenApply(
            ids -> {
              Set<Long> others = new HashSet<>();
              for (int i = 0; i < members.size(); i++) {
                if (!ownSources.get(members.get(i).doc).contains(Mention.feedOf(ids.get(i)))) {
                  others.add(members.get(i).handle);
                }
              }
              return others;
            });
  }
}
