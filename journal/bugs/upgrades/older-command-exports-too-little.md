# The command of 0.2.0 wrote an export that lacked files

- **Found by:** an independent test of upgrades.
- **Showed:** It exited with 0, without the former ids, the loads and the waiting orders. The new command got a bare 404 from a service of 0.2.0.
- **Cause:** A command fetches the files that it knows, and neither side named its format.
- **Fix:** A snapshot names the service's `export_format`, and a newer command stops there. Its export could not take the old version back after an upgrade. The stream `bindings` requires the command's format. Every export needs it, and other programs have no use for its numbers.
- **What lost:** Requiring that of every stream would stop the programs that copy assignments. Going by the `User-Agent` would stop those in Java.
- **Test:** `ClientTest`, for each direction.
- **Cost:** A program that does read `bindings` has to pass `export_format`. Commands from before that stream existed are not stopped.
