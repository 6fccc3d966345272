# What is set aside for the main job

**Problem.** Three things that a node takes on demand could run out, and each stopped deliveries or publishing:
[threads and connections](bugs/h07-limits-stop-the-main-job.md), and [the log's reader](bugs/h02-stalled-log-freezes-the-node.md).
The rejected options below were reasoned about, and not built.

## Threads

Starting all 64 delivery threads at once would make a node fail under a limit that it now runs well under, and a devnet has a hundred nodes.
So the two writers, which start with the node, deliver a block themselves when they get no thread. A reload is then read on its caller's thread.
Scrapes and traces have a thread each from the start, because tokio's blocking pool panics when it gets none. They are apart because a search for a trace waits for the disk.

## Connections

| Seats | For | Kept after the answer |
|--:|---|---|
| 512 | anything | yes |
| 96 | reads that end | no |
| 64 | calls that sign or change something | no |
| 32 | a judge's stream, and streams that show the node's own token | while the stream lasts |

The first idea was a seat for each request, given back with the answer's body. But the HTTP server drops the body while most of a block is still in its
buffer, so a connection would have looked idle in the middle of a download. Closing the connections that hold a reserved seat needs no such knowledge.

A connection that is closed for a newer one gets a 503, but only if nothing has been written to it. After half a block, the 503's own bytes could complete the `Content-Length`.

## Files

The API leaves 256 open files to the rest, or half of a limit below 512, and shrinks its pools to fit. `rhizome run` raises the soft limit to the hard one.
One spare file lets the API answer 503 when the process has none left. The store holds no spare files: if an embedding program uses up the limit, writes fail until it stops.

## The log

`tracing-appender` has such a queue. It was not used because its queue is bounded in lines, and a panic or the last error would still have gone to standard error at once.
A non-blocking standard error was no option, because the flag is shared with every process that has the pipe, and lines would be cut in half.
