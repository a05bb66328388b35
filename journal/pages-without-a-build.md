# Pages without a build tool

Six hundred analysts will read text that strangers filed, with a token in their browser. The pages had to be safe before they
were anything else.

## No string becomes markup

Rendering on the server would need sessions, escaping in every template, and the gateway's one core. A framework would need a build,
or a vendored copy that nobody reviews. We wrote one short function that makes DOM nodes, and each view is an async function
that returns some. All files together are 73 kB, and the gateway does nothing for them but hand them out. These choices were made on paper.

The content policy has `trusted-types 'none'`, so in a browser that knows it a later `innerHTML` throws rather than works. The token is
in `sessionStorage` unless the user asks to stay signed in, and goes in a header: with no cookie there is no forged request.
A view's address is all in the fragment, so a shared link tells no proxy whom one looks for.

The CSV is made in the browser from the pages of one listing, so it is from one epoch, and is saved only when the last has come. Our
first version put an apostrophe before a value that starts like a formula. On reading it again we saw that a spreadsheet that expects
semicolons cuts `x;=1` into two cells, whatever our quotes say. Now a formula after a semicolon, a tab or a line break gets one too.

## A view does not change by itself

Epochs may come every few seconds. Rows that move under a reader's hand cause wrong clicks, and here a click can be a decision. So a view
keeps its epoch, and the corner offers the newer one; it asks the cheapest endpoint, every ten seconds. The exceptions are the
operators' page, and the view in which one has just decided.

## What the screenshots showed, and the tests had not

- We labelled each alternative by its own gain. One with +885 was "a close call" beside a mention held by +27,763, which it is not. The label
  now comes from the difference.
- In the changes, a merged entity bore its successor's name, since that is what its id leads to. Every row read "X merged into X".
  A retired id now has no name.
- The buttons for a decision were below the fold, under attributes that only one side had. They are beside the table now, and what both
  mentions have comes first.
- On five nodes we killed one. Forty-four seconds later the operators' page said "every node is up": the dead one had left the list.
  It now gives the number.

A decision's term is 10^10, a million times any other. The chart keeps the scale of the evidence and lets that bar run off the edge, hatched.

## Drawings

Networks and paths are the first views to use a library. We wanted only a layout: SVG that our own function builds keeps each entity a real link, and keeps the content policy as it is.
Cytoscape draws on a canvas, and dagre's WebJar could not be fetched, so the layout is d3-force's. Its four WebJars take 70 kB, and no copy is in the repository.
Owners and paths fix each entity's row, and leave only its column to the forces. The screenshots showed captions that ran into each other, arrows that ended under a name,
and a table of relations that a phone squeezed to five letters a line, which is now a list.

## Left undone

A browser rewrites `.` and `..` in a path, even percent-encoded, so a mention with one of those two ids is listed but cannot be opened.
A decision's author was the name that was typed at sign-in, until [each person got a token](named-users.md). The backlog shown
is that of the node that serves the page, and of the epoch under way. Only Chromium is tested. Strictness has no preview, Changes lists the oldest first, and a decision's case number is only in the audit trail.
