# A history on disk, and a console that holds still

## The history

`shardline.queries` reached back three minutes under load, and a restart erased it. So nobody could ask in the morning why the night was slow.

| option | why not |
|---|---|
| An ordinary table that nodes write | It is exact and joins well, but 400 nodes would commit all the time, and it is gone just when the catalog is in trouble |
| Let `shardline.queries` read the disk too | Monitors poll it for `state = 'running'`, and each poll would parse all files to find nothing |
| **A second view over files on each node** | |

The files are JSON lines. The wire's types change with every release, and stored things must outlast that.

One ring would not reach back a day: at 60 statements a second on a node, 16 MiB last minutes. So slow and failed statements have a ring of their own, and only they keep their profile, which is most of the bytes.

A view is bound as a list of values, of at most 2 MiB. To reach further back the condition must run on the nodes. A list of conditions that they understand (the id, a time, a user, a text) would have grown for ever,
so they get the expression itself, and run it under a watch. Another user's text is withheld *before* the condition runs, or `LIKE` would read it letter by letter.

## The console

Redrawing replaced the list, so a click, the focus and the scroll position were lost. And a new query pushed the rows down, so that Cancel ended another user's query.

Asking "are you sure?" moves the fault to the reader. Instead elements are patched in place, rows keep their places while the list is pointed at, and a mouse click counts only for the button that the mouse last *moved* to.
The last covers what the second cannot: a card above the list that appears or grows.

A paused node accepts connections and never answers, so the page said "The data is safe" for as long as that lasted. A timeout alone would leave 12 seconds of that, since a node may rightly take 10 to give its reason.
So a timer that each reading resets greys the figures, whatever the cause of the delay.
