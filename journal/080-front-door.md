# The front door: pgwire's messages, our own conversation

**Problem.** A node of 128 MiB must survive any client, stop a query whose client has left, and never say "saved" too
early. The plan was to implement pgwire's handler traits and let its `process_socket` run the connection.

## Options
Both were judged by reading pgwire 0.41; only the second was built.

1. **pgwire's loop.** It accepts messages of up to 1 GiB and buffers each whole, CopyData included. It reads the socket
   only between messages, so it cannot see a client leave while a handler runs. It replaces invalid UTF-8 in a statement
   without a word, so an INSERT would store other bytes than were sent. The end of a COPY goes straight to ReadyForQuery,
   which leaves no place for the statements behind it in the same string.
2. **pgwire's message types under our own loop.** Chosen. We keep the encoding and decoding of every message but DataRow,
   and own framing, limits and the order of the conversation. The price: TLS and SCRAM will need glue of our own.

## What follows from it
- CopyData is read in pieces, whatever its length. A test sends over 200 MiB as one message to a node of 128 MiB and
  watches its resident memory. Any other message is limited to a 32nd of the pool, skipped if it is larger, and refused.
- Statements up to a Sync are one transaction, which commits at the Sync. Some drivers end a COPY on CommandComplete and do
  not wait for ReadyForQuery. So the last CommandComplete is held back until the commit has succeeded.
- A prepared statement is kept as text and parsed again for each execution, so its memory is known and small.
- Only the search for line ends must see a COPY's bytes in order. Chunks of whole lines are parsed by up to four tasks.
  Four is reasoned, not measured. Arrow's CSV reader was not tried: the rule that `""` is not NULL needs to know whether a
  field was quoted, and the text format needs a parser of our own anyway.

## What went wrong
- pgwire's decoder panics on a Bind that is shorter than its fields claim. We catch that and close the one connection.
- The first version could cancel a query but not the sending of its rows, which for a large answer is the part that the
  user interrupts. Cancelling there needed a flush that can be dropped halfway without tearing a message.
