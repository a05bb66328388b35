# A master that woke from a pause could still register a driver twice

**How it showed.** `cases/driver-registered-twice`: the driver refused its executors 16 times. Two attempts failed, and the distributor resigned only because of their error's text.

**Cause.** The driver was given all three masters, and Spark registers with each that accepts.

**Fix.** It is given the active master, and those that say that they stand by: never a silent one. Each executor also reports its application's id, and the distributor resigns if that is not its own. The check of the error's text is gone.
Giving it the active master alone was tried first. Then the loss of that master during the registration cost a change of distributor.

**Test.** `ExternalMasterTest.aDriverDoesNotRegisterWithAMasterThatIsSilent`, and `ExecutorRegistryTest`.

**Cost.** A driver starts a second later while a master is silent.
