# Python changed a flat mention, and could not screen a filing

- **Showed:** leads of an independent test of the fixes to input. A fetched flat mention was a conflict when it was sent again. `match` of a filing said that the answer was not coref's.
- **Cause:** flat fields were sent back as text under `attrs`. `match` expected one answer for each line.
- **Fix:** the attributes remember their flat form. `match` counts a filing's mentions.
- **Test:** `acceptance/test_feeds.py`.
- **Cost:** none.
