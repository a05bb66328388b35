# A repeated restore ignored its own `--other-erasures`

- **Found by:** the tester of the operator's tools.
- **Showed:** `ignore` was stopped and run again as `apply`. It exited with 0, and the erased mention was served.
- **Cause:** both requests had one name, and only the first one's list was read.
- **Fix:** a repeat with another list gets a 409, which names `--abort`.
- **Test:** the case of this name.
