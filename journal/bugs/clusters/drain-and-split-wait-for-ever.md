# `cluster drain` and `cluster split` could wait for ever

**Found by** a search for waits without a deadline.

**Fix.** Both exit with 1 after an hour without progress, and say what they last waited for. The request stands.

**Test.** `ProgressDeadlineTest`. No test lets the commands themselves wait that long. **Cost.** A split that takes over an hour needs the command again, with `--shards`.
