# Leads: an event's pages and leaps, and the ledger's ageing

From reading `696d9992`. Worst first. 1, 2 and the next event of 3 have since been confirmed and fixed (`LostPastTest`), and the changelog has the sentence of 8. The rest have not been tried.
Those fixes may widen 6, and may let two publishers keep taking over from each other at an end while the source refuses lost segments.

1. **A new edition that begins with the end is never mended.** Sure.
   - Steps: the encoder ends. While the end is held back (14 s for 2 s segments), the origins crash, and return with old or empty disks. With `--end-after-s 0`, an outage across the end will do.
   - Cause: `LiveChannel.list` polls before the edition is listed. `LiveStream.poll` then skips `Mending`, and `isEnding` does not wait for it, so the first index is the end. A standby that takes over only to end does the same.
   - Harm: the recording lists segments that no origin has, though the encoder has them all. The publisher says "The stream has ended", and `SecondCopies.countShort` leaves out what is lost. Only a rerun repairs it.
   - Try: copy the origins' folders at 20 s, stop ffmpeg at 60 s, kill the origins 3 s later, put the copies back, and fetch every segment of the recording.
   - Fix, two lines: in `poll`, end only if `isListed || !mending.isBusy()`. Reset `stuckMs` in `writeInTerm`, or the wait before listing has used up the patience.
2. **A standby that keeps the edition does not finish the mending.** Sure.
   - Steps: origins lose segments, the publisher begins a new edition, and it dies while it sends them again.
   - Cause: only `LiveStream.moveTo` calls `Mending.onNewEdition`, and no note in the index says that mending is owed.
   - Harm: the rest stays listed and fails, in the event and in its recording, with no notice.
   - Try: an event of ten minutes from a slow HTTP source, and a standby. Wipe the origins, and kill the publisher 5 s after the new edition appears.
   - Fix, a few lines: call it in `adopt` too. If pieces of earlier editions are listed, `LiveFiles.adopt` must also clear `knowsStock`, since the first publisher may have used sequences that it never listed.
3. **One lost page takes the whole channel, and blocks its repair.** Sure of the code; it needs every copy lost or out of reach.
   - Steps: a text page is damaged on a lone origin, or on both keepers.
   - Joiners get 503 for the playlist, even at the edge (`PageReader.withPages`). The publisher has the text, but `Pager.store` never sends a page twice in an edition.
   - `publish --live` fails, since `LiveStart.read` and `findRecording` let `Pager.Missing` through. That holds for a rerun with the whole event, and for the next event under an ended name. Only `unpublish` helps. A page of files does this too.
   - A standby that started after the loss waits 30 s, and then begins another programme (`LiveChannel.newestIndex`, `adopt`).
   - Try: with one origin and over 1,100 segments, stop the origin, delete the pages on the asset track, and start it. Join from a fresh home, then publish again.
   - Fix: a few lines let `LiveStart.read` judge an ended or abandoned channel by its head alone. The rest needs the publisher to check its pages.
4. **A standby takes an index that is out of reach for lost, and drops the past.** Fairly sure.
   - Steps: the publisher's machine, with origin A, goes down. Origin B has an empty disk. The standby's encoder started later than the first one.
   - Cause: `LiveChannel.adopt` sets `isWindowLost` from `stored == null`, after 5 s. A running publisher asks `EditionStore.isLost`, which needs every keeper. `LiveWindow.newEntry` then jumps, and `PlayersMpd.render` removes the periods.
   - Harm: what only the first encoder had leaves the event and its recording, though A returns with all of it. The standby also goes on from the first index that it read, since `watch` never renews `known`.
   - Try: as above, with the second encoder 60 s late. Start A after a minute, and count the recording's seconds.
   - Fix: ask `isLost` there too, and renew `known` now and then. Players would then get errors for the past until A is back.
5. **Mending passes over segments that the encoder still has.** Sure.
   - `LiveHistory.promise` stores some under `hearthcast-TRACK-N-name`: a late start's past if its URLs have a query, and a leap's if the name was used before. `LiveFiles.versionsOf` looks only under the encoder's path, so they are never sent again.
   - `Mending.mend` gives a file up after three failures, 2 s apart, even if the whole source is down. That is one file for every 4 s of an outage. `LiveHistory` and `MissedPast` count a try only while the source is up.
   - Harm: as in 2. Try: start 200 s late on an HTTP source with `?token=`, wait until the past is read, wipe the origins, and fetch the first segment.
   - Fix: a few lines for the second. The first needs a map from the encoder's names to the promised ones.
6. **Byte ranges that were mended onto the asset track become gaps at the next takeover.** Fairly sure.
   - Steps: a single-file HLS event, old disks, and a publisher that goes on without a leap. `useEarlier` refuses, so `LiveFiles.mend` uses the asset track. Then a standby on another encoder takes over.
   - Cause: `Placed.isContinuedBy` takes any adjoining piece on that track for the rest of the range before. `LiveWindow.adopt` finds nothing at those offsets, and takes them for promises, which another encoder turns into gaps.
   - Harm: stored pictures leave the recording. On the same encoder they are read once more.
   - Try: `-hls_flags single_file`, the steps above, and look for `EXT-X-GAP`. No short fix: the index has to tell the two kinds of piece apart.
7. **An HLS leap to another encoder trusts two machines' calendars.** Sure of the code.
   - `Leap.hiddenMs` is this calendar less the other's `writtenMs`, and `LivePlaylist.hole` owes that much. A standby that is 30 s slow leaves up to 30 s out of the recording, and one that is fast repeats 30 s. Neither says so.
   - Try: run the standby under `faketime`, cut off one origin, and compare the time codes at the seam.
   - Fix: a standby that saw the channel move can use its own monotonic time since then.
8. **The changelog understates which channels 0.6.0 cannot read.** Sure of the sum.
   - It names events of over 1,000 segments a rendition. `FileCutter.gather` pages at a weight of 1,088, and counts files that are kept after they slide out, which is another window's worth. A name of 64 characters weighs double.
   - So a sliding window of about 540 segments (18 minutes of 2 s) gets format 4, or 270 with long names. Homes of 0.6.0 then give 503.
   - Try: `-hls_list_size 600` for 1,100 segments, with a home of 0.6.0. Fix: that sentence.

**Nothing found** in the ledger: ticks, the change from counts to ages, forgetting ordinary and blind starts, adopted closes, a clone's recalls beside 0.6.0, and totals that leave early.
Nor in the order of pages and heads, the trimming of pages, or what `Inventory` keeps for repair and purging. The periods of `MissedPast` and the gateway's editing of a paged MPD were only skimmed.
