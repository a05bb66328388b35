# The command that began earlier won

- **Showed:** `earlier-command-undoes-a-correction`, found by an independent test of the clients and connectors. 20 of 20 corrections were undone.
- **Cause:** a load's number was drawn at its first request, after all checks.
- **Fix:** the command and Python draw it before they open a file. The command does so in the background, so bad input is still reported while the service is away.
- **Test:** that case.
- **Cost:** one ticket for each command that reads files, even if none is a table.
