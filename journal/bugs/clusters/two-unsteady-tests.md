# Two tests that failed now and then

**Found by** full runs of `./test`. Neither was a fault of the product.

**`dead-draining-node-vanishes`** once said that the drain did not begin. It kills the command at its first line of progress. But its small node is drained in about 3 s, and a command that stalls for as long prints only that the node may be stopped.
Pausing the command just after it had begun showed that. The failed run had not kept the command's words, so this is the likely cause, and not a proven one. Four drains on two cores did not show it.
The case now undoes a drain that has ended, and begins again. Any other end of the command still fails it.

**`aSmallEpochStoresLittle...`** allowed 150 epochs five times the bytes of a manifest, and they took 4.87. Most of that is the beginnings of chains. How many there are depends on the size of the manifest's head, and on the first epoch's number, which the tests before it decide.
It now checks each epoch against the design: a page has only its changes unless it is its turn, and a chain ends only once it is far larger than the next one's beginning. The class has a timeout.
