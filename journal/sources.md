# Reading sources as CDNs serve them

Small web servers that imitate CDNs showed that `publish` took a URL for a file's identity, and a 200 for the file. A new token made a
new rung or a restart, an expired one froze a channel, and an error page was signed as video.

## What a thing is known by

| Thing | Known by | Why not its URL |
|---|---|---|
| A live rung | What the top playlist says of it | A session may be anywhere in the URL, and new at each read |
| A live segment | Its number, while numbers only go forward; its bytes after a silence or a step back | Checking bytes at each new token would fetch every segment twice |
| A DASH timeline | The media time of the last segment taken | The start time, and a period's start, offset and id, may all be rewritten |
| A file on demand | Its place in the manifests, when they are read again | Tokens expire during a long upload |

Guessing which part of a URL is the token was not built: `seg.ts?n=1` and `seg.ts?t=1` look alike. So a token in a folder's name reaches players.

A restart also brings old media times again, but later by the whole length of the run. So a timeline that has moved by less than half of that is the same one,
which costs no request. Comparing bytes alone fails where only the clock lists segments, since a restarted ffmpeg leaves its old files behind.

A live manifest stays in the session that a redirect or `Location` led to. Taking each fresh URL would open an ad session at every poll, and sessions may number
their segments differently. A new session is searched for the last segment by its bytes.

## Keys

A key was copied if its URL lay under the top playlist's folder. With a playlist at a host's root, that is every URL there. A warning would leave the key on every home,
and never copying would break packages whose source then goes away. A wrongly copied key cannot be taken back, and a wrongly left one costs a player one request.
So only what looks like a file is copied: a relative name with an extension that is not a script's, and no query of its own.

## Requests

Three rungs of 2 s segments from ffmpeg, counted at the web server over 40 s:

| Requests a second | Before: every manifest each 100 ms | Now |
|---|--:|--:|
| HLS, fMP4 | 43.2 | 4.0 |
| DASH with a timeline | 13.5 | 2.5 |
| DASH by the clock | 14.8 | 2.7 |

The segments themselves are 1.5. RFC 8216's rule, a target duration after a change and half of one otherwise, would cost about as much, and may stay a whole segment late.
`Pace` asks when the next segment is due, and a little sooner each time until it misses. In return, a fetched file that grows after it is listed
is looked for only in the first three segments and every eighth.

## The client

`HttpURLConnection` drops `Origin` and `Sec-*` headers unless a flag for the whole JVM is set, and its timeout is for each byte, so an answer could trickle for ever.
The JDK's `HttpClient` sends them, and a timer closes a body that falls below a least pace. That floor is 2 KB/s, since a higher one would fail every read from a slow store.
So an origin also shares one read among viewers for only 5 s.

An error page is known by its first bytes. Its type alone would refuse video from scripts, which send everything as `text/html`. A size was asked for with one byte, so a page that
came only then would have cut the real segment to the page's length. It now takes 512, and each later read must agree on the size.

## Not done

An origin renews an in-place title's cookies and uses its mirrors, but does not read manifests, so signed URLs that expire need another `publish`.
A plain-text error sent as `text/plain` or as video is not recognised.

## Details, as of 0.6.0

Of live keys and maps: Over HTTP they are read again after a discontinuity or a pause.

## Details, as of 0.7.0

**The URL that you give lasts.** `publish` sends the tokens that the source puts in URLs, variables or cookies, and adds the top URL's query, on its own host, to requests that are denied
without it. When one expires it reads the manifests again. Live, it stays where a redirect or `Location` led until that fails.

On demand, a file takes up to five requests, each with 20 s to answer. Live, two segments of a rung take about seven, each with a segment's time, from 3 to 20 s.
`--public-urls` takes a few more, to test the files' queries.
