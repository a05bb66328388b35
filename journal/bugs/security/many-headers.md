# A client without a token could end a node's server

**How it showed.** `many-headers` and `pipelined-requests`: 30 MiB of empty headers, or requests sent ahead on 800 connections, ran the server out of memory.

**Cause.** The HTTP decoder turned all that arrived into objects, at up to forty times the size. Only replies and bodies were counted.

**Fix.** `PacedRequestDecoder` decodes a body only once its sender is checked, and the next request only once this one is answered. Meanwhile the socket is not read.
A request has up to 100 headers. Heads and undecoded bytes share 32 MiB, and beyond that the connection that has held some longest is closed.
With HTTPS, 19,000 unfinished handshakes filled the heap before any connection was counted, so a process now keeps 2,048 (`PendingLogin`).

**Test.** `PacedRequestDecoderTest`, `HostileClientsTest` and `TlsTest`.

**Cost.** A request with over 100 headers gets a 431. The decoder extends a class of Vert.x that is not public API.
