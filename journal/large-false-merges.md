# Large false merges: a name counted twice, confidence, and a cautious fit

**The problem.** The worst errors on the labelled sets are whole groups of namesakes in one entity, and they showed a confidence of .99. The figures are from one run each.

## A mention's own name in a list

A column of all authors or all parties has the mention's own name, which then counted twice. With it added to `associates`, `aminer_authors` fell from a B-cubed F1 of .889 to .669. `FieldTokenizer` now leaves it out, which gives .891 (means of three runs).

## Confidence in large cuts

A cut's loss is now divided by the root of its size. No score or assignment changes. Each cell is before and after.

| | mentions in wrong groups of five or more | those under .9 | right mentions under .9 | gap between stated and true rates |
| --- | --- | --- | --- | --- |
| historical_50k | 158 | .53, .94 | .024, .037 | .012, .017 |
| ofac_sanctions | 163 | .18, .21 | .193, .245 | .031, .040 |
| fec_committees | 13 | .00, .54 | .063, .090 | .043, .036 |
| aminer_authors, whose assignment differs between the runs | 46, 110 | .07, .65 | .142, .200 | .024, .033 |
| generated, ordinary | 17 | .29, .29 | .031, .039 | .009, .012 |

We took it: a large false merge costs an analyst more than a right mention that is called probable. The queue of suggestions still ranks cuts by their plain loss.

## A cautious fit, which we did not take

A first search merges namesakes, their name then looks unique, and the next search confirms it. The trial made the fit's own searches 2 nats stricter in a corpus where few names occur just once.

| B-cubed F1, and the worst merge | without | with |
| --- | --- | --- |
| aminer_five_names | .810, 203 | .863, 90 |
| aminer_authors | .893, 31 | .886, 18 |
| aminer_text | .885, 21 | .883, 13 |
| namesakes | .806, 114 | .804, 112 |
| tagged news, snippets, much_named, aminer_long_text | | the same F1 |

It helps a corpus of five names, which we cut from a real set ourselves, and costs that real set .007. Someone who resolves a few names can raise [the strictness](../docs/analysts.md#strictness).

## The two worst merges are not of strangers

The "159 of 181" of `ofac_sanctions` are nine listings of one charity, eight of them national branches with the same aliases. Without the 15 listings that share ten or more names, the set's worst merge has 11 mentions.
The "380 of 381" of `patentsview_inventors` is one mention of George Cherian that is labelled as another inventor, among 380 unlabelled mentions of that name.
