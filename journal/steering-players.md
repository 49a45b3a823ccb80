# Making an unmodified player step down

## Problem

The viewer can fall back to a lower rung, but the gateway may not pass those bytes off under the player's URL, nor start a
200 before it has the segment. So it cannot slow a download to signal a shortage, and on loopback the player's bandwidth
estimate is always far above the ladder.

## Sources read

hls.js 1.4.12 and 1.7.4: `error-controller.ts`, `abr-controller.ts`, and in 1.7.4 `error-helper.ts`.

- A 5xx is retried on the same rung, with growing pauses. A 4xx changes rung at once.
- While no byte has arrived, a slow request is abandoned only when the buffer is nearly empty, because the projection uses
  the old bandwidth estimate. Holding a request back therefore steers too late.
- 1.7.4 keeps away from a rung with any error against it, unless `errorPenaltyExpireMs` is set.

## Options

Both ran in `BrowserTest`: 1 s segments, a 5 s buffer, the upper two of three rungs refused, hls.js 1.4.12.

| Answer for a rung that is short | Lowest rung on screen, from page load | Stalls |
|---|---|---|
| 503 with `Retry-After` | 9.8 s | 1, at 7.4 s |
| 429 with `Retry-After` | 6.6 s, when the buffered top rung ran out | 0 |

A redirect to the lower rung was not tried: an fMP4 segment does not decode with another rung's initialisation segment.

Browsers get the 429, recognised by their `Origin` header. Everything else gets patience and then the 503, since ffmpeg
skips a failed segment whatever the status.

## What failed on a real cluster

The first version closed a rung for a fixed, doubling time, and passed against a fake that refuses at once. On the demo,
with peers off and a cap of 1.8 Mbps, it did not:

- ffmpeg lists a group's audio as a variant of its own. The gateway took that for the lowest rung and answered 429 for the
  lowest picture, which hls.js 1.4.12 treated as fatal. A rung now needs a lower one of the same codecs.
- A real refusal can take the whole deadline. Stepping down two rungs cost 8 s of buffer, and each attempt to climb cost
  4 s more. Now the second failure gets half the time and closes every rung but the lowest, and a climb waits until the
  time that lower rungs take predicts that it would succeed.

At 3.2 Mbps neither version of hls.js then stalled. At 1.8 Mbps both still did (figures in `docs/players.md`): the lowest
rung was refused just after the failed attempts, although it played steadily at that cap when nothing else had been asked
for.

## Why the lowest rung was refused

The guess was that failed attempts at upper rungs had used up the shard's share of the cap. But a log of each segment showed
the lowest rung failing after several had arrived. At 1.8 Mbps its 500 KB take 2.3 s. A shard grants the lowest
rung whenever its share allows, even late in the request, so a 4 s attempt could end with most of a segment verified. The
gateway threw that away, paused, and began again on a share that the lost chunks had drained.

For 30 s after a shortage, one request now gets all of the gateway's 9 s, and keeps its chunks from lease to lease. It is not
done always, because a longer deadline also delays the hedge against a slow peer. Before, three of four runs stalled; after, one of six.

In that one the sound was refused while pictures arrived back to back. Probably it queued behind them at the origin, was dropped
as silent, and used up the home's leases; a script that asked in the same way did not reproduce the refusal. A fetch in a shortage now
gives way to earlier ones for up to 1 s. In the script, pictures then took 3.3 s on average in place of 4.3 s (though it also fetched
fewer sounds), and none of six browser runs stalled. Six runs cannot show that a fault of one in six is gone.

The return to the top rung is slower in the runs without a stall, before the change as well as after. hls.js weights its
bandwidth estimate by how long each load took, so a few slow loads outweigh many instant ones.

## From refusals to pacing

The 429 stopped hls.js for good when a quality had been chosen, and Chromium's own player too. It also needed a setting in
hls.js 1.7. With a viewer that reads ahead, the gateway has verified segments in hand when supply falls, and can slow them down
instead. `tools/shortage` was written first, and these steps ran against a stand-in viewer: one link of 1.8 Mbps, 24 s of reading
ahead, and advice that lagged by 2 to 4 s. They are two to five runs each, so they show mechanisms, not rates.

| Step | Shaka 5.3: stalled, top again | hls.js 1.7.5: asks for the top again | Chromium's own player |
|---|---|---|---|
| Pace at the rate of the rung above; 503 at 7 s | 2 of 2, 18 to 20 s | 7 to 9 s, having reached only the middle rung | Stopped for good at the 503 |
| No 4 s first attempt while the advice is low; redirects | 1 of 3, 12 to 22 s | 19 to 25 s | Survived, with stalls of up to 3 s |
| Instead of what follows, 32 s of reading ahead | 0 of 5, 15 to 26 s | | |
| Never faster than ten times the top rung | 0 of 5, 18 to 20 s | 28 to 38 s | |
| That only under 20 s of buffer; a pace 15% higher | 0 of 4, 11 to 22 s | 15 to 21 s | No stall in 4 |

- The guess was that two or three paced segments would bring a player down. hls.js and Shaka weight each sample by its
  duration, so a history of instant loads is forgotten only with time: they took five or six. That is why the gateway paces by
  what supply can sustain, and not by what is held. GStreamer looks at the last segment, and followed after one.
- Shaka decides every 8 s and its buffer is 10 s, so it is the one that stalls. Capping the speed in calm times shortens its memory.
  The same cap made hls.js step down earlier, fill its 110 s buffer further with low rungs, and wait longer before it needed anything.
  Hence the cap applies only while the gateway reckons the buffer short.
- hls.js chooses the top rung within 5 s, but has by then buffered past its target for that rung, and asks for nothing until
  that has played out. The tool reports both times.
- A pace 15% above the rung's declared peak made Shaka climb against the advice in two runs of four. Rungs now count at their
  mean rates, which is also what players use when a playlist declares them.
- Sending the headers early would end the silence too, but a fetch that then failed would be a broken 200. A redirect to the same
  URL keeps every answer whole. Pacing slower than the playing time, and sending most bytes first, were reasoned about and not built.

## On the real viewer

The stand-in's advice was steady and its link fair. The real ones are neither. Each row is Shaka Player through one shortage on
real processes, on a machine whose load ran from 15 to 90, while the core was still being tuned.

| Step | Stalled | Top chosen again |
|---|---|---|
| Pace by the lower of the advice and what supply sustains | 1 of 4 | 18 to 25 s |
| By the second alone; long buffers are spent | 0 of 5 | 11 to 21 s |
| The same on a core whose calm asks had become rarer | 3 of 10 | within 14 s |
| The viewer warns when reading ahead has had no source for 5 s | 2 of 10 | within 21 s |
| A warning lasts 8 s on the top rung; 32 s of reading ahead | 2 of 10 | within 20 s |

- Advice for a segment follows what is held. After a shortage it named the low segments in hand, and the gateway paced players
  that had just climbed. The gateway no longer asks for it, so reading ahead follows the rung that the player is really on.
- The cap is idle at the start of a shortage, so the first answers advise the top. One fast segment then undid three slow ones.
- The stalls that remained were all on the middle rung. Ten players wanted 2 Mbps of 1.8 for three or four segments, and one or two
  got nothing for 9 to 16 s, since the cap keeps no queue. So a browser's buffer is now spent there. The first try changed nothing
  (2 of 10 again): the buffer was reckoned anew at each slice, and had run down by the last.
- With that corrected, 3 of 10 still stalled, so it is not shown to help Shaka. A queue at the cap is the untried cure.
- Chromium's own player stopped for good in 4 runs of 10. It was recognised by an `Accept-Encoding` that its HLS player does not
  send, and the stand-in had never kept it waiting long enough to show that.

## On pools

All on real processes, on a 32-core machine whose load ran from 20 to 80. One build's runs side by side share one shortage, so they are not independent.

### A live crowd

Twenty scripted players join a stream of 2, 1 and 0.5 Mbps on a cap of 6.6 Mbps, for 60 s. Each chooses its rung by its last segment's speed.

| Step | Homes that stalled 2 s or more, equal lines | Mixed lines and routers |
|---|---|---|
| Pools as they were | 2 | 8 or more |
| No margin above the next rung's rate; an early 503 above the advised rung | 0 | 3 or 4 |
| The early 503 on any upper rung, in a shortage | 0, 0, 0 | 0, 0, 0; and 8 or more while a build starved the homes of CPU |

- Every long stall was a wait of 7 s for the middle rung, which no relay had whole. A pace of 115% of its rate invited the climb, since
  this player wants 120% of the nominal rate, and the container adds 4%. A player that leaves the top passes through it anyway.
- 7 s is longer than a live buffer. A player that has changed rung before is now refused after a third of its buffer. The first version
  did that only above the advised rung, but the advice flickers, and three homes still waited 7 s. Browsers and ffmpeg are left out, since a 503
  harms them. No real player has met this refusal yet.
- Not cured: two shards' roots want 7 Mbps for three rungs, so neither upper rung comes reliably, and most homes end on the lowest with the cap full.
  A first request for the top rung often gets nothing for 7 s, so starts take 3 to 13 s. Before these steps, half of the segments on equal lines ended on the middle rung.

### Shaka, and a shortage that outlasts reading ahead

Shaka passed 40 s at once, but only because 32 s were in hand: no player reached the lowest rung. With `SHORTAGE_S` at 85:

| Step | Stalled |
|---|---|
| Pools as they were | 10 of 10, for up to 11 s |
| Browsers are paced once reading ahead is 3.5 segments behind the clock | 10 of 10, up to 8 s |
| That lasts three segments after a step down; a patient request is as urgent as any | 5 of 10, up to 8 s |

- The advice is the top for as long as the next segment is in hand, which suits a player that follows at once. Shaka needs three or four.
  Counting the segments in hand would not do, since hls.js empties them in plenty too. Falling behind the clock tells the two apart.
- The guess was that the warning would be enough. But the top segments still in hand lured Shaka back, and its first lowest segment took 4.4 to 5.7 s.
  The gateway allows 20 s in a shortage, the viewer took that as 8 s, and a lowest rung claims its rank only in the last 2.5 s. It now takes under 2.5 s.
- Most remaining stalls are 9 s waits for an upper rung at the cap, twice after one fast segment had made Shaka climb.
- The price is that more players step down in a short shortage, and the slowest chose the top again after 29 s in place of 22.

### hls.js after a sudden cap

With rungs of 2.8 and 0.85 Mbps and the cap cut to 1.5, it steps down and plays on. If it was still being paced from its start, that takes 5 to 6 s. If
not, it takes all that is in hand at once, and then needs two slow segments to forget that: 16 s, with half a minute buffered. Only a slower pace in calm
times would shorten it, which was tried above and delays the return.

## Coming down a rung at a time

Traces of every dial, at the viewer and the origin, on five cores. Each row is ten Shaka players in one shortage.

| Step | Stalled in 85 s | Top again after 40 s, within |
|---|---|---|
| As above | 5, 5 | 29 s (earlier figure) |
| `Descent`: warn on starved fetches, hold the rung, read the middle one ahead | 0 | |
| Keep the spare of the segment being sent; four times the top's rate at most | | 33 s |
| Pace at 100% of the next rung, not 115%; fetch in order; no promises | | 24 s |
| Leave the middle only when a request has waited; lower rungs never instant | 0 | 16 s |

- A player that ignored the advice was told "top" while every box turned it away: holders were counted, and the origin's few transfers were fast.
  That was the flicker that lured Shaka up. `Drain` had only covered it up, and has gone.
- Shaka passes through the middle rung for 8 s whatever is done, and asks again for the segment that it was fetching. Ten did so at once, with none in hand.
  The supply of the first 20 s had gone on a top rung that nobody would play.
- From the lowest rung, Shaka needs two decisions 8 s apart after its first fast segment, so 20 s cannot be promised. The cure was to keep it on the middle.
- Wrong beliefs, corrected from its source: it climbs at 95%, not 85%, since the higher of two overlapping ranges wins. It ignores loads of a few
  milliseconds, and a first part under 16 KB together with the wait for it.
- "The only source has turned a fetch away" was tried as the sign of a sudden cap. It fired at every start at 400 Mbps. Another fetch must crawl too.

hls.js steps down only when its average has forgotten the past. Its rule for abandoning a slow segment was considered, but never fires on a ladder of two.
So a browser gets four times the top rung at most, until it has a minute buffered, and one segment is then held for two playing times. That takes
9 to 10 s, with little to spare. Three times would be sooner, but leaves too little for playing at double speed.

### The live crowd again

The guess was that duplicate pulls by roots starved the upper rungs. Limiting them at the origin changed nothing, and was taken back. Relays
did get every rung, 2.5 to 3 s after it was published. But players raced to the edge, where no relay had it yet, and one that counts that wait measures a slow line.
`EdgeLag` keeps the playlist up to two segments back, out of whatever buffer a player has beyond three. On equal lines, the last 10 s went from all lowest to 29% lowest.
A first request for an upper rung now gets the early 503 too, which cut the slowest start from 13 s to about 8. With that alone, 3 and 8 homes
of 20 stalled for up to 6 s, about as many as had started quickly: they had not yet changed rung, so their second request waited in full. Now every
such request does, until the player asks for the same again.

Fetches no longer give way to earlier ones. Reading ahead ranks sound and picture, and the wait behind a doomed fetch was what kept requests open at an unpublish.

## Never pacing a player dry

hls.js with its defaults froze for 2 to 4.2 s in 5 of 8 tune-ins to a live ladder, with the cap idle. It starts near the end of its first segment, on the
lowest rung, and asks for the same one or the next on the top rung. A new pool has shown no supply, so the advice was low, and that request took its whole playing time.

| Option | Verdict |
|---|---|
| Pace only with two segments in hand | The estimate hovers about two at a live edge, so steering would flicker. Reasoned, not built. |
| Pace the first segment, so that the player does not climb | Slows every start. Not built. |
| No pace for a start's first four live segments, or two on demand; later at most the buffer | Built. Nothing has been read ahead by then, so the player measures the real supply. |

Of 16 tune-ins, 14 then had no stall, one 40 ms, and one 252 ms with all cores busy. In a shortage of 60 s, two hls.js and two Shaka players all went down to the
lowest rung without a stall. hls.js chose the top again within 5 s, and Shaka in 22 to 25 s, which is over the tool's limit of 20.
Tuning in during a severe shortage, with peers off and 4 Mbps for two viewers, was bad before and is worse: 19 and 21 s of stalls in 45, against 7 and 15 (one run).
All those runs had a pace of at most three quarters of the buffer (83be5030), which was too fast to move a dry player off its rung. The limit is now the whole buffer, and that shortage then gave 12 and 21 s: not cured.
The advice is still low while the cap is idle, so a player may still be steered down once its buffer is full.

## Several players, and the home's own disk

Two televisions on one film shared a stream, and each request dropped what had been read ahead for the other: 311 to 368 MB for 27 played. Reading nothing ahead after
a jump would have cured that alone, but each request would have opened a pool, faster than a home may ask. So players are told apart by position, each with a stream and a guide: 60 MB.
A second jump in a row still stops reading ahead, which took fast-forward from 125 MB to 64.

A segment from the box's own disk never reached the viewer, which then advised the lowest rung for want of any measurement. Treating the disk as a floor alone would leave a player
that starts on a stored low rung there for good. So the viewer is told, and advises the top unless it has lately met trouble. GStreamer went from 3 of 23 segments on the top rung to 24 of 24.

## Details, as of 0.6.0

In a shortage: A browser is warned while the top rung is still
in hand, and the next is read ahead for it. With under a minute buffered it gets at most four times the top rung's rate, or the segment's own if that is higher,
or it would be slow to believe in a shortage. Until another player starts, a live playlist lags by up to two segments for one with buffer to spare, so that relays have
its upper rungs in time.

A request ends sooner than 7 s on a box whose timers run late. Live players that get no redirects get an early 503 for a late upper rung, unless they have insisted on it.

`tools/shortage/run --out DIR` plays rungs of 4, 2 and 1 Mbps in real players with default settings, through 40 s at
1.8 Mbps each. These figures were measured on 0.3.0 and the builds before it, on a busy virtual machine:

| Player | Runs that stalled | Chooses the top again within |
|---|---|---|
| hls.js 1.7.5 | 0 of 10 | 15 s |
| Shaka Player 5.3.8 | 0 of 10 | 16 s |
| Shaka, with `--shortage-s 85` | 0 of 10 | 20 s |
| hls.js 1.4.14; with a fixed quality; Chromium's own player | 0 of 2 each | 2 s; never left it; 3 s |

After a sudden cap (`tools/shortage/sudden`), hls.js stepped down in 9.1 to 9.7 s in four runs. Of twenty scripted players that joined a live stream on a cap of
three streams, none stalled for 2 s in three runs on equal lines and three on mixed ones. Starts took 4 to 9 s. On equal lines, 16% to 61% of the last segments
were on the lowest rung, and on mixed lines nearly all. There are no such figures for GStreamer, and Safari, ExoPlayer and televisions have never been tried.

## Details, as of 0.7.0

For a player that is on no automatic stream, when supply falls short, the gateway hands each segment over too slowly for the rung above the
one that can be sustained. Adaptive players then step down by themselves, and climb back when full speed returns. A segment takes
at most its playing time, or twice that in a browser whose buffer can spare it, and never longer than what the player has left.
A fetch ends when its player hangs up or moves on. Nothing is paced just after a start or a seek: two segments on demand, four live. A rung that is on the box's own disk counts as sustained. Except in a browser, a live playlist may lag by up to two segments for a player with buffer to spare, so that relays have
its upper rungs in time. Pacing needs segments in hand, so a live player without an automatic stream stalls in a sudden shortage.

Up to four players on one title in one home are told apart by where they are, and each is read ahead for and steered. Within two segments of each other
they count as one. Nothing is read ahead for a player that keeps jumping, as in fast-forward.

No request is silent for 7 s, since ExoPlayer gives up at 8. A box that is short of CPU ends requests up to 2.5 s sooner, to leave time for the answer. A fetch keeps what it has verified when its request ends, and the retry goes on from there. Where a
503 does harm, 307 redirects let the player wait longer: about 9 s for browsers' scripts, and 45 s for their own players, VLC, GStreamer, mpv and ffmpeg, which
would stop or skip. VLC follows only two, and then gets `100 Continue` in their place. Any player may wait one and a half times the segment's playing time.
