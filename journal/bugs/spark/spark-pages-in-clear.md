# Spark's pages asked for the admin token over plain HTTP

**How it showed.** `spark-pages-in-clear`, from the outside check's promise that traffic is encrypted.

**Cause.** The pages are plain HTTP, and asked every caller for a password.

**Fix.** With TLS between nodes, `SparkUiAuthFilter` answers only the node's own machine. Others get a 403 and no prompt. Nodes went through the supervisor's TLS already.
Spark's HTTPS lost, on reading its code: it keeps a plain port beside the secure one, which answers anyone without our filter, and a node has no ports to spare. Nor could a browser check the derived certificate.

**Test.** `spark-pages-in-clear`. It used to ask from the node's own machine, where nothing crosses a network; now it asks from another.

**Cost.** An operator needs a tunnel.
