# A node is a host of the transport

**The mesh moves blocks, the transport gives it a socket and threads, and a *host* keeps the blocks and has the last word on signing.** `Node` is one
host and the transport's `Memory` another. This supersedes the shared engine of [embedding](embedding.md).

## The problem

Receipts and the rules against signing twice sat inside the gossip core. So a `Transport`, which has no disk, ran them too: it gave receipts for blocks
that it held only in memory, and a block on one disk was confirmed. The first cure was a flag, `is_durable`. That treated the symptom: the mesh should not know
what a receipt is.

## The options

| Option | Why not |
|---|---|
| The node talks to `Transport` only through its asynchronous calls and events | A publish and a delivery would each cross two more threads, and the simulator would need a second model of those. Argued, not built. |
| Keep the private engine that both shared | Nothing stops the next rule from going into the mesh, and no other program can be a host. |
| **A public `Host` trait, which runs on the packet thread and answers through a `Remote`** | Chosen. The node's rules stay free of I/O, so the simulator still runs the real ones. |

The mesh gained one opaque frame between neighbouring hosts, which carries the receipts, and lost two frames of its own.

## What stayed in the mesh, and why

- **The refusal to push an unspread block out of the window.** Without it `on-time` broke in 11 of 790 fault mixes, and a transport needs it as much as a node.
  A host can lengthen or end that wait with `Hold`.
- **Asking the roster who may produce a height, and who is next.** The schedule is data of the roster file. A transport that ignored it would be a trap, and a
  judge that only forwards the question would add code. The slot clock moved to the transport for the same reason, and not to the node.
- **Knowing whether the neighbours' heights have been heard.** Readiness needs that too. Only the decision not to sign before then has moved.
