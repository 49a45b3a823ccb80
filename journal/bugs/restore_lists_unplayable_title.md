# A restore lists a title that only a retired manifest key has signed

**Found by** a model tester of the fixes to restores. **Open:** no fix has been tried.

**Kind:** a listed title is refused. No wrong bytes, and `publish` mends it.

**Promise:** C25 (a restore undoes `unpublish`) with S10 (`--retire` first signs every title again).

**Trigger:** `control backup`, `unpublish`, `rotate-keys --manifest-key`, the same with `--retire`, and a restore of control. Every other server is up throughout.

**Seen:** `titles` lists it, but a segment got 503 on 9 of 9 tries over 15 s. `status` exits 1; `explain` names no cause. Run once. A title in the same cluster that was unpublished after the retirement played; the `control` argument itself was not run.

**Cause** (read): `KeyReplacement.editions` leaves out withdrawn editions, which a restore can list again.

**Brought in by the changes?** No, by reading. Not run on 32fec20.

**A fix might** sign withdrawn editions again too.

**Test.** `tools/known-issues/cases/restore_lists_unplayable_title.py`, which is expected to fail.
