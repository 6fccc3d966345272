# Hundreds of blocks a second

**`PUT`s overlap and keep their order, their syncs are shared, and no work for a block walks the blocks that are kept.**
