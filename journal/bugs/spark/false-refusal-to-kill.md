# A Spark master that was recovering was said to refuse a kill

**How it showed.** Seen once in a fault run: a new distributor warned that the master "refuses with 403 to kill" its predecessor's application, and told the operator to change a setting.

**Cause.** A kill needs a token from the master's page, which shows it only beside an application that is known to run. In a recovery none is.

**Fix.** After a refusal the distributor looks at the application again. If it has ended, all is well. If its state is unknown, the status says that the master is recovering.

**Test.** `ExternalMasterTest.aMasterThatRecoversIsNotBlamedForRefusingAKill`.

**Cost.** None. The distributor waits for the recovery, as before.
