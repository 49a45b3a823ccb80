# Viewing figures: a sample of the present, and the buffer over the player's flags

**Problem.** No metric knew a title, a start time or a stall, so a freeze at most live starts showed nowhere. Real homes cannot be scraped, and in a large fleet each reports only every five minutes.

## Within 30 s, from reports that are five minutes apart

| Option | Verdict |
|---|---|
| Report all that has happened since the last report | Exact, but a change takes five minutes to show in full. Not built. |
| Report every 15 s | Twenty times the HTTP calls, which are already half of a scheduler's CPU. Not built. |
| **Report the last 10 s, with the length of time that they stand for** | No new call. A scheduler takes 200 reports a second, so a window of 16 s has 3,200 homes. Small clusters report every second, and are exact. |

With 18,000 modelled homes, a step to 25% refused reads within 10% after 28 s (`ViewingFiguresTest`). No real fleet that large has run.

My first plan took a sample at every poll. But a home polls when it looks a title up, and that put its next poll five minutes off, so no sample would ever have held a start.
A look-up now leaves the due poll where it was. By arithmetic that is an eighth more polls, at one change of title in 20 minutes. Its cost in CPU was not measured.

## What players really say

I guessed that CMCD's own keys would be best where they exist. Three of them are not.

| Key | Seen | So |
|---|---|---|
| `bs` | Shaka 5.3 never sends it: 0 for 3 stalls. dash.js 5.2 sends it at every live start, and for each kind of media: 11 for 2. | A stall is any sign that the buffer ran dry, counted once until it has recovered. |
| `msd` | dash.js gives 3 to 21 ms, for starts of 450 to 750. | It counts only if it is no less than the time to the first segment. |
| `bl` | Shaka leaves it out while it has no buffer, and may find no use for its first live segment: 0.15 s for a start of 1.24. | Such a player starts with its second. |

`CMCD` in a query used to pass as the viewer's token, and was written into every URL of the playlist. It is now taken out.

## Against real players

`tools/viewing/run`, one run, at a load of about 100 on 32 cores. Each row is four starts and 82 s of play, with the origin paused on the way. Cells are what the page measured / what the schedulers reported.
The rules above were tuned on earlier runs of this same trial. The page counts every `waiting` event as a stall.

| Player | CMCD | Title | Requests | Refused | Downgraded | Stalls | Start, s | Behind live, s |
|---|---|---|--:|--:|--:|--:|--:|--:|
| dash.js | 2 | film | 47 / 47 | 1 / 1 | 8 / 8 | 1 / 1 | 0.425 / 0.524 |  |
| dash.js | 2 | live | 42 / 42 | 1 / 1 | 22 / 22 | 2 / 4 | 0.747 / 0.737 | 12.6 / 13.3 |
| dash.js | 1 | film | 47 / 47 | 0 / 0 | 8 / 8 | 1 / 1 | 0.219 / 0.393 |  |
| dash.js | 1 | live | 44 / 44 | 1 / 1 | 26 / 26 | 2 / 3 | 0.587 / 1.16 | 12 / 13 |
| dash.js | none | film | 47 / 47 | 0 / 0 | 7 / 7 | 1 / 1 | 0.225 / 0.125 |  |
| dash.js | none | live | 41 / 41 | 1 / 1 | 20 / 20 | 2 / 2 | 0.263 / 0.135 | 12 / 15.2 |
| hls.js | 2 | film | 53 / 53 | 0 / 0 | 9 / 9 | 1 / 1 | 0.588 / 0.615 |  |
| hls.js | 2 | live | 40 / 40 | 3 / 3 | 13 / 13 | 5 / 2 | 0.411 / 0.296 | 16 / 16.4 |
| hls.js | 1 | film | 53 / 53 | 0 / 0 | 9 / 9 | 1 / 1 | 0.415 / 0.475 |  |
| hls.js | 1 | live | 40 / 40 | 1 / 1 | 19 / 19 | 4 / 2 | 0.946 / 0.909 | 15.1 / 15.4 |
| hls.js | none | film | 53 / 53 | 0 / 0 | 9 / 9 | 1 / 1 | 0.34 / 0.069 |  |
| hls.js | none | live | 40 / 40 | 3 / 3 | 15 / 15 | 5 / 2 | 0.377 / 0.0948 | 15.4 / 17.3 |
| shaka | 2 | film | 52 / 52 | 0 / 0 | 10 / 10 | 1 / 1 | 0.515 / 0.51 |  |
| shaka | 2 | live | 41 / 41 | 1 / 1 | 12 / 12 | 3 / 2 | 1.73 / 1.73 | 14 / 14.9 |
| shaka | 1 | film | 52 / 52 | 0 / 0 | 9 / 9 | 1 / 1 | 0.267 / 0.313 |  |
| shaka | 1 | live | 41 / 41 | 3 / 3 | 6 / 6 | 2 / 2 | 1.22 / 1.16 | 14.2 / 15.4 |
| shaka | none | film | 52 / 53 | 0 / 0 | 7 / 7 | 1 / 1 | 0.233 / 0.093 |  |
| shaka | none | live | 43 / 43 | 2 / 2 | 13 / 13 | 2 / 1 | 1.64 / 0.562 | 14.4 / 17 |

The mark is 10%. Requests and downgrades meet it, and so does the delay behind live with CMCD. **Stalls miss it on live,** where one outage gives several short ones. **Starts miss it in about half of the rows with CMCD,
and without it,** mostly by 0.1 to 0.3 s. Without CMCD the delay behind live reads 12 to 27% high. Viewers and the peers' share were not set beside a player's own.
