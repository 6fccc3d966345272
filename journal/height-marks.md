# Marks: a short head for any height

**A piece's head has 11 bytes at every height, so real chains get 45 elements in a piece too, and not 44.** That is 2.2 % fewer pieces. Below 2²⁰ the bytes on the wire are as before.

**Problem.** The short head had 20 bits for the height. A chain passes 2²⁰ in 24 days at a block every 2 s, and every benchmark begins at height 1, so we measured a format that no real chain would have.

| Option | Why not |
|---|---|
| Take two bytes from the link's header | It gives 36 bits, which heights that are timestamps still outgrow, and it weakens the link's index or counter. |
| A handle for each transfer, agreed in feedback | Pieces are pushed before any feedback, and overtake their header. |
| The low 20 bits | A chain whose heights are `view << 20` would give all its blocks one value. |
| **The low 20 bits, plus a hash of the others that is 0 for 0** | Taken. Of 128 heights at any step that is a power of two, at least 127 get marks of their own. |

Only the last was built. A receiver looks among its open transfers, then its listed heights, and then takes the nearest to its newest that is at most 2¹⁶ below it.
That last guess decides only whether a piece waits for its header. After a leap of over 2¹⁹ heights, about one block in 16 looks like an old one, and loses the pieces that overtake its header.

**Two open blocks with one mark** are treated as two blocks of one height already were. The binding names the manifest, whose digest covers the height, so a piece is only ever checked against the manifest for which its sender vouched.
A wrong guess costs the piece, and blames nobody. Among five simulated nodes at 20 % loss, two such blocks of 2 MB cost 0, 38, 103 and 132 dropped pieces on four seeds, of about 11,000. With marks of their own they cost none.

The lab's attackers read a short head's mark as its height. Scenarios count their heights from 1, so that is exact there.
