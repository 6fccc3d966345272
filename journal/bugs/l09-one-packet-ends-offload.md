# L9. One packet turns segmentation offload off until a restart

**Status:** fixed. **Found by:** outside review.

**How it showed.** After one probe from port 0, the sends for a block rose from 1,961 to 21,101.

**Cause.** quinn-udp takes any `EINVAL` or `EIO` for a lack of offload, for good.

**Fix.** The socket goes by what it found at its start. A run that the kernel refuses is sent again one by one, and nothing is remembered.

**Test.** `a_destination_that_the_kernel_refuses_does_not_end_segmentation_offload` and `a_run_that_the_kernel_refuses_is_sent_one_by_one_*` in `crates/rhizome-net/src/socket.rs`. Real processes: `audit/links.py gso`, 3 of 3.

**Cost.** On a card that cannot offload, one failed call for each run. Not measured.
