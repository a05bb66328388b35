# With `--wait`, a service that was down hid a bad address of a topic

**Found by** an independent test of the connectors, as a lead.

**How it showed.** The command retried the service instead of refusing the address.

**Cause.** The first receipt was fetched before the address was read.

**Fix.** It is fetched with the first barrier, afterwards.

**Test.** `test_a_service_that_is_down_hides_no_bad_address_from_a_wait`.

**Cost.** None.
