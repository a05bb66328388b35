# Chongqing did not find 重慶

**Found by** an independent test of the queries.

**How it showed.** Chongqing, Chengdu, Xiamen, Changsha and Foshan did not find their characters, nor Wang Changjiang 王长江.

**Cause.** ICU gives each character one reading, whatever its word: "zhong qing", "cheng dou".

**Fix.** `character-readings.txt` has the usual readings of some 70 words and characters. A model listed them, and most were compared with ICU's. Values and names are read both by them and by ICU. At first a value was read only by the list, and a second test found that 市长 had lost its "shizhang". 陕西 is Shaanxi, so Shanxi no longer finds it.

**Test.** The cases `chongqing-is-missed` and `mayor-is-read-as-shichang`, `AttributeTermsTest` and `SearchableNamesTest`.

**Cost.** The index is built again at the upgrade. A rarer word may be missing from the list. The model reads characters as before.
