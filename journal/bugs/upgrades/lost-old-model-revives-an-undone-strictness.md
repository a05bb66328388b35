# An upgrade applied a strictness that a restore had undone

- **Found by:** an independent test of the upgrades.
- **Showed:** After `restore --time` with 0.2.0, the loss of the model and an upgrade, the strictness 0 came back as -4.
- **Cause:** The upgrade took the last `tune` of the audit trail. A restore brings the whole trail, also what came after its time.
- **Fix:** `AuditedStrictness` skips an entry if any restore that imported it went back to an earlier time.
- **Test:** The case, which needs the earlier release.
- **Cost:** It compares the clocks of the gateways that wrote the entries.
