# Standard wording, or an agent's address in a text, joined namesakes

**Found by** the testers' report on merges.

**How it showed.** A form's paragraph put 156 people into one entity, and an agent's address 136.

**Cause.** The words of one phrase counted as independent, and once for each pair of texts. Those of a short text had counted as tokens already.

**Fix.** The fit lists phrases, which count once. Under a common name, short texts are not compared in pairs, and long ones need more in common. [The figures](../../crowds-of-strangers.md).

**Test.** `standard-wording-joins-namesakes`, `one-address-in-texts-joins-namesakes`, `CrowdsTest`.
