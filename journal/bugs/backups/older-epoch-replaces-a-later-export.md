# `export --epoch` replaced a later export

- **Found by:** an independent test of the exports.
- **Showed:** 1,000 mentions became 10, with exit code 0.
- **Cause:** The folder was compared with the service's newest snapshot.
- **Fix:** It is compared with the one that is exported.
- **Test:** The case.
- **Cost:** Such an export needs a new folder.
