package coref.query;

import static java.util.concurrent.CompletableFuture.completedFuture;

import coref.model.features.AttributeKeys;
import coref.model.features.MentionAttributes;
import coref.model.mentions.Mention;
import coref.query.SearchPage.Reason;
import coref.query.SnapshotReader.SearchHit;
import coref.query.index.AttributeTerms;
import coref.query.index.EntityPreview;
import coref.query.index.NamePostingList;
import coref.query.names.NameSpelling;
import coref.query.postings.TermFilter.Condition;
import coref.query.shard.EntityPreviewQuery;
import coref.query.shard.ShardClient;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Says why an entity matches a search. The index has only hashes, so a spelling comes from the
 * entity's profile. Only an alias or a value that it does not show comes from its first mentions.
 */
record MatchExplainer(ShardClient client, SearchRequest query) {
  CompletableFuture<SearchPage.Result> explain(
      SearchHit hit, long list, EntityPreviewQuery.Answer preview) {
    EntityPreview entity = hit.entity();
    List<Mention> known = new ArrayList<>();
    known.add(new Mention("", null, entity.type(), entity.name(), entity.attrs(), null));
    for (String spelling : preview.spellings()) {
      known.add(new Mention("", null, entity.type(), spelling, Map.of(), null));
    }
    List<Reason> reasons = reasons(known, list, preview.counts());
    if (reasons.stream().allMatch(reason -> reason.value() != null)) {
      return completedFuture(new SearchPage.Result(hit, reasons));
    }
    return EntityPageReader.firstMentions(entity, client)
        .thenApply(first -> Stream.concat(known.stream(), first.stream()).toList())
        .thenApply(all -> new SearchPage.Result(hit, reasons(all, list, preview.counts())));
  }

  private List<Reason> reasons(List<Mention> mentions, long list, long[] counts) {
    List<Reason> reasons = new ArrayList<>();
    if (query.hasName()) {
      reasons.add(new Reason("name", nameOf(list, mentions), 0));
    }
    int index = 0;
    for (Map.Entry<String, String> attr : query.attrs().entrySet()) {
      String key = attr.getKey();
      for (Condition wanted : query.conditionsOf(attr)) {
        // A date that may be in either order can be in two periods of a range, so none is counted.
        long count = SearchRequest.isDateRange(attr) ? 0 : counts[index];
        reasons.add(
            new Reason(AttributeKeys.canonical(key), valueOf(key, wanted, mentions), count));
        index++;
      }
    }
    return reasons;
  }

  private static String nameOf(long list, List<Mention> mentions) {
    return mentions.stream()
        .flatMap(mention -> NameSpelling.allOf(mention).stream())
        .distinct()
        .filter(name -> Arrays.stream(NamePostingList.keysOf(name)).anyMatch(key -> key == list))
        .map(NameSpelling::text)
        .findFirst()
        .orElse(null);
  }

  private static String valueOf(String key, Condition wanted, List<Mention> mentions) {
    String identity = AttributeKeys.identity(key);
    return mentions.stream()
        .flatMap(mention -> MentionAttributes.withParts(mention).entrySet().stream())
        .filter(attr -> AttributeKeys.identity(attr.getKey()).equals(identity))
        .flatMap(
            attr ->
                Stream.concat(
                    AttributeTerms.partsOf(key, attr.getValue()).stream(),
                    Stream.of(attr.getValue())))
        .filter(
            part ->
                wanted.isMet(
                    LongArrayList.wrap(AttributeTerms.indexed(Map.of(key, part)))::contains))
        .map(NameSpelling::shorten)
        .findFirst()
        .orElse(null);
  }
}
