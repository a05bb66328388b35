# Chongqing did not find 重慶

**Found by** an independent test of the queries.

**How it showed.** Chongqing, Chengdu, Xiamen, Changsha and Foshan did not find their characters, nor Wang Changjiang 王长江.

**Cause.** ICU gives each character one reading, whatever its word: "zhong qing", "cheng dou".

**Fix.** `character-readings.txt` has the usual readings of some 70 words and characters. A model listed them, and most were compared with ICU's. A value is read by them, and a name in both ways. 陕西 is Shaanxi, so Shanxi no longer finds it.

**Test.** The case `chongqing-is-missed`, `AttributeTermsTest` and `SearchableNamesTest`.

**Cost.** The index is built again at the upgrade. A rarer word may be missing from the list. The model reads characters as before.
