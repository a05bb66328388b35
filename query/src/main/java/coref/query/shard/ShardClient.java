package coref.query.shard;

import coref.dataflow.Sharding;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.query.transport.ShardTransport;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Puts questions to the shards of one epoch. */
public record ShardClient(long epoch, Sharding sharding, ShardTransport transport) {
  public <A> CompletableFuture<A> query(ShardQuery<A> question) {
    return queryAll(List.of(question)).thenApply(answers -> answers.get(0));
  }

  /** One request to each shard concerned, all at once. The answers are in the questions' order. */
  @SuppressWarnings("EnumOrdinal")
  public // Requests are never stored.
  <A> CompletableFuture<List<A>> queryAll(List<? extends ShardQuery<A>> questions) {
    Int2ObjectMap<ByteWriter> requests = new Int2ObjectLinkedOpenHashMap<>();
    for (ShardQuery<A> question : questions) {
      ByteWriter out = requests.computeIfAbsent(shardOf(question), shard -> new ByteWriter());
      question.writeTo(out.varint(question.kind().ordinal()));
    }
    Int2ObjectMap<CompletableFuture<ByteReader>> replies = new Int2ObjectLinkedOpenHashMap<>();
    for (Int2ObjectMap.Entry<ByteWriter> request : requests.int2ObjectEntrySet()) {
      int shard = request.getIntKey();
      byte[] bytes = request.getValue().toBytes();
      replies.put(shard, transport.send(epoch, shard, bytes).thenApply(ByteReader::new));
    }
    return CompletableFuture.allOf(replies.values().toArray(CompletableFuture[]::new))
        .thenApply(
            done -> {
              List<A> answers = new ArrayList<>(questions.size());
              for (ShardQuery<A> question : questions) {
                answers.add(question.readAnswer(replies.get(shardOf(question)).join()));
              }
              return answers;
            });
  }

  private int shardOf(ShardQuery<?> question) {
    return sharding.shardOf(question.key());
  }
}
