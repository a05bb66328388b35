# The limits on connections made users pay for a flood

**How it showed.** With no token, 30 requests with long URLs closed the connection of every upload, download or query that was under way.
And one reader whose queries filled all connections had another's upload closed, or else each newcomer.

**Cause.** When the memory for heads or for unread replies ran out, the oldest holder went, whoever it was. When connections ran out, only uploads and idle ones could go.

**Fix.** The caller who holds most loses a connection, and all without a token are one caller.

**Test.** `HostileClientsTest`: `aStrangersHeadsCostNoUserTheirRequest`, `oneCallersWaitingQueriesMakeRoomForOthers`.

**Cost.** Closing a connection for room looks at all of them. At 4,096 connections a query can be cut off, where the newcomer was before.
