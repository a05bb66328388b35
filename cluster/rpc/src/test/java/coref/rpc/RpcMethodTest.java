package coref.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RpcMethodTest {
  @Test
  void eachCallHasACodeOfItsOwn() {
    assertThat(RpcMethod.values()).extracting(call -> call.code).doesNotHaveDuplicates();
  }
}
