# Four beliefs that never expired

**Four things that a node remembered between blocks had nothing to correct them, or nothing quick.** Each now expires or is tested again.

We listed all that a node remembers between blocks, outside congestion control, and asked of each entry what would correct it if it were wrong.
[The list](recovery.md) had four with no answer, or a slow one. All four were found by reading, and each has a scripted test. None is known to have made a block late.

| Belief | What could happen | Now |
|---|---|---|
| A first hop that did not take up a stripe within 2 s | It got none again for as long as its link lasted. A starved honest neighbour looks the same. | It is tried again after 30 s. |
| A path's MTU | Searches backed off to 128 s. Heavy loss of large packets looks like a narrow path, and every piece stayed fragmented for up to as long as that had lasted. | While pieces are being fragmented, the roster's MTU is probed ten times a second. |
| The least round trip to a member | It stood for ever, so a peer that had moved far away kept its slot. | A longer one replaces it after ten minutes. |
| How often a member had been shunned | Each shunning doubled the next, even a month later. | The count starts afresh after as long without cause. |

A silent first hop could have kept one stripe to prove itself by, as [a suspect does](penalties.md). But a stripe that nobody takes up has no tree at all, and a forest with
a missing stripe cannot be borrowed. So this belief expires instead.
