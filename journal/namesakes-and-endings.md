# Text: more keys, many namesakes, and inflected names

**The problem.** Text without attributes was our weakest ground. [`one_name`](long-texts.md), 400 inventors under one name, had an F1 of .23, and prose that inflects names fell into one entity for each case.
All figures are B-cubed precision / recall / F1, from one run each.

## Where it stands

These are whole sets. The constants were chosen on two thirds of their entities.

| | before | after |
| --- | --- | --- |
| one_name | .947 / .132 / .231 | .875 / .269 / .412 |
| aminer_long_text | .980 / .821 / .894 | .967 / .924 / .945 |
| namesakes | .854 / .741 / .793 | .878 / .750 / .809 |
| snippets | .884 / .714 / .790 | .885 / .722 / .795 |
| much_named | .981 / .952 / .966 | .980 / .955 / .968 |
| inventors | .877 / .947 / .910 | .871 / .948 / .908 |
| patentsview_inventors | .913 / .947 / .929 | .910 / .950 / .930 |
| generated news without inflection, 60,000 | .859 / .893 / .876 | .864 / .881 / .872 |
| the same with it | .868 / .693 / .770 | .868 / .874 / .871 |

We had aimed at .50 for one_name, at a precision of .85, and missed that. Long texts take up to a quarter more CPU time, 40 s for 34 on patentsview_inventors, on a busy machine. A source without them gets the same model as before, byte for byte.

## Each change by itself

On the two thirds. The commit "Try other constants and forms of the factor of long texts" has the switches.

| | one_name | aminer_long_text | namesakes |
| --- | --- | --- | --- |
| before | .95 / .14 / .240 | .98 / .80 / .880 | .795 |
| twelve keys, not four | .73 / .28 / .401 | .95 / .92 / .935 | .810 |
| *with twelve keys:* | | | |
| keys that prefer rarer words | .76 / .26 / .390 | .92 / .93 / .927 | .811 |
| vectors of one length | .63 / .34 / .438 | .89 / .94 / .914 | .802 |
| the dot product counts 1/10, not 1/16 | .34 / .52 / .412 | .86 / .94 / .895 | .802 |
| it counts 1/24 | .97 / .14 / .239 | .98 / .90 / .939 | .808 |
| it counts 1/8, with a higher exponent | .84 / .12 / .209 | | |
| the exponent stops at 0.4 | .29 / .59 / .386 | .95 / .93 / .938 | .810 |
| **it stops at 0.3, and each further nat of namesakes adds 60% to the chance level** | .88 / .27 / .412 | .97 / .92 / .939 | .810 |
| the same with 50%, and 1/20 | .86 / .29 / .432 | .98 / .91 / .942 | .808 |
| the same with 30%, and 1/22 | .62 / .43 / .507 | | |

More keys alone let the search find false merges that the model had always preferred: one entity had 42 inventors. **Our wrong guess** was that a higher exponent would stop those. It only broke up the true large entities too.
What joins namesakes is a common trade, which lifts all of their dot products a little. A higher level of chance takes that away, and leaves a prolific inventor whole.

We first took 1/20. But a lighter dot product also counts less against a stranger's text, and `TopicFactorTest` showed one joining a namesake. So the weight stays.

A model names the edition of these constants that it was fitted with. So a stored model keeps its scores and keys until its next refit, and no format had to change.

## Endings

An ending is learned from names in one document that differ only in it, and is then stripped from every word of a name. Endings alone give the whole gain on inflected news: with the other changes but without them, and with 1/20, it had .768.
We have no labelled real prose that inflects, so this was measured only on our generator's four cases. It also makes "Jan" and "Jana" one name.

Our first rule was to learn endings only if every source is prose. It learned nothing on the `news` profile, in which 2% of the mentions are a register's. Stripping in the prose alone would keep its stems from matching that register.
So one source of prose must have most of the mentions, and all sources then share its endings. News beside a larger register gets none.
The evidence is pairs within the uniform sample, so it thins out as the corpus grows. A sample of whole documents would mend that, and was not built.
