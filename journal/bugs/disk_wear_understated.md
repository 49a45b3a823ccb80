# `box_disk_written_bytes_total` gave a thirtieth of the wear

**How it showed.** On a busy box it said 1.6 MB an hour, and the kernel 55.

**Cause.** It added up the bytes passed to `write`. A receipt is some tens of bytes, and each is flushed, which costs a page.

**Fix.** It is the kernel's `write_bytes` for the process, and is absent where the kernel has no such count. Rounding our own count up to pages would have been a second guess. The file system's own journal is in neither.

**Test.** `RolesTest.aBoxCountsItsWritesAsTheKernelDoes`.
