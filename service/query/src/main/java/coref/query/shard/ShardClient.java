package coref.query.shard;

import coref.dataflow.Sharding;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.query.transport.ShardTransport;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Puts questions to the shards of one epoch. If the transport has a meter, long answers are sent
 * only once it has accepted their size, which costs a second request.
 */
public record ShardClient(long epoch, Sharding sharding, ShardTransport transport) {
  /** What the shards together may send before the meter is asked, and more for each question. */
  private static final int UNANNOUNCED_BYTES = 192 << 10;

  private static final int UNANNOUNCED_BYTES_PER_QUESTION = 512;

  /** A shard's answers, which are null if it has sent only their size. */
  private record Reply(long bytes, ByteReader answers) {
    static Reply of(byte[] sent) {
      ByteReader in = new ByteReader(sent);
      long withheld = in.varint();
      return withheld == 0 ? new Reply(sent.length, in) : new Reply(withheld, null);
    }
  }

  public <A> CompletableFuture<A> query(ShardQuery<A> question) {
    return queryAll(List.of(question)).thenApply(answers -> answers.get(0));
  }

  /** One request to each shard concerned, all at once. The answers are in the questions' order. */
  public <A> CompletableFuture<List<A>> queryAll(List<? extends ShardQuery<A>> questions) {
    Map<Integer, List<ShardQuery<A>>> byShard = new LinkedHashMap<>();
    for (ShardQuery<A> question : questions) {
      byShard.computeIfAbsent(shardOf(question), shard -> new ArrayList<>()).add(question);
    }
    Map<Integer, CompletableFuture<Reply>> replies = new HashMap<>();
    byShard.forEach(
        (shard, own) ->
            replies.put(shard, send(shard, own, allowance(own.size(), byShard.size()))));
    return allOf(replies)
        .thenCompose(
            first -> {
              transport
                  .meter()
                  .ifPresent(
                      it ->
                          it.accept(
                              replies.values().stream()
                                  .map(CompletableFuture::join)
                                  .mapToLong(Reply::bytes)
                                  .sum()));
              replies.replaceAll(
                  (shard, reply) ->
                      reply.join().answers == null
                          ? send(shard, byShard.get(shard), Integer.MAX_VALUE)
                          : reply);
              return allOf(replies);
            })
        .thenApply(
            done -> {
              List<A> answers = new ArrayList<>(questions.size());
              for (ShardQuery<A> question : questions) {
                answers.add(question.readAnswer(replies.get(shardOf(question)).join().answers));
              }
              return answers;
            });
  }

  private static CompletableFuture<Void> allOf(Map<Integer, CompletableFuture<Reply>> replies) {
    return CompletableFuture.allOf(replies.values().toArray(CompletableFuture[]::new));
  }

  private int allowance(int questions, int shards) {
    return transport.meter().isEmpty()
        ? Integer.MAX_VALUE
        : UNANNOUNCED_BYTES / shards + UNANNOUNCED_BYTES_PER_QUESTION * questions;
  }

  @SuppressWarnings("EnumOrdinal") // Requests are never stored.
  private <A> CompletableFuture<Reply> send(int shard, List<ShardQuery<A>> questions, int allowed) {
    ByteWriter out = new ByteWriter().varint(allowed);
    questions.forEach(question -> question.writeTo(out.varint(question.kind().ordinal())));
    return transport.send(epoch, shard, out.toBytes()).thenApply(Reply::of);
  }

  private int shardOf(ShardQuery<?> question) {
    return sharding.shardOf(question.key());
  }
}
