# A feed of changes that rides on the directory

**The problem.** Whoever keeps entity ids elsewhere needs to know which were created, merged and split.
It must cost the main job no stage.

**The options.** We built the last.

- *Compare two snapshots on request.* That reads the corpus, and works only while both are retained,
  which is ten minutes.
- *Note each merge and split as the search makes it.* Most concern entities that no snapshot ever
  shows, and a later round undoes some.
- *Note the net effect in the directory's stages.* They already tell each entity which mentions left it
  and which joined. The sender adds up the flows from one entity to another, and the home of the first
  knows whether anything is left of it.

A change is an id and a count, about six bytes, and most entities have one in their life. So the
history is a table of the snapshot like any other, and is kept for good. A consumer that was away for a
week goes on where it was, and a cursor never expires. We could not measure
[any cost to the main job](decisions.md#measured).

The feed gives each epoch's changes, not the net change from the first epoch to the last. That would
have to hold all of them in memory at once, and a consumer can apply them in order.

The first layout had all kinds in one list. The pages then wanted merges and splits alone, since
creations drown them, so each kind has rows of its own and is read without the others.

## An epoch in several passes

A cut that is too large is taken in passes and published once, and each pass wrote its own changes. We knew, and thought it harmless while only floods did
that. Then every cut of over a full epoch and a quarter came to take two passes, and the independent checker at once saw an entity created and merged that no snapshot
had shown, and 242 created with too few mentions.

Adding the passes up afterwards cannot be exact: the counts do not say which mentions moved twice. So such an epoch notes, the first time that it touches a mention or an entity, what the last snapshot
said of it (`Origins`), and the last pass writes the history from those notes. That cost it one more exchange at first; now it shares the directory's.
