# The HTTP ports: on Netty, newest handshake first

**Problem.** Three cases had one cause, that the JDK's HTTP server acts before any code of ours and hides its sockets:
[its own replies passed the cap](bugs/bad_requests_pass_cap.md), [so did retransmissions](bugs/lossy_enrolments_pass_cap.md), and [a crowd stopped enrolment](bugs/crowd_stops_enrolment.md).
It had already cost three workarounds: `NoReverseLookups`, `AbortingEngine`, and a whole stand-in server for Android.

| Option | Verdict |
|---|---|
| Keep it, and charge a fixed factor for loss | The factor is 1 on a good way and 3.9 on the tester's. Nothing would stop the 400. Not built. |
| Put a TCP proxy of our own before it | It could meter, but would double the sockets and hide the caller's address. Not built. |
| Netty for homes' ports, and the JDK's server for the rest | Two servers for one `Listener`, and all three workarounds stay. Not built. |
| **Netty for every port** | Chosen. A box already has it. All three workarounds are deleted, and the archives drop `jdk.httpserver`. |

Handlers still block, each connection on a virtual thread. That thread pulls: the socket is read only when it asks, so a call that waits at a `Gate` holds one buffer at most.

## Who is served in a crowd

The dear step is the reply to a ClientHello: a key exchange and a signature. TLS hands it over as a task, so it can wait where it costs nothing.

| Rule | Verdict |
|---|---|
| Refuse a connection that is older than some age | A slow box's hello comes late with no load at all, and a cold server's first handshake takes seconds. Not built. |
| Admit so many at a time, from their accept | A caller that says nothing holds a place. Not built. |
| **Newest first, and drop those who have left** | Chosen. It has no constant to tune, and turns nobody away while there is room. |

A home's own back-off is unchanged. The server cannot tell it when to return, since saying anything takes the handshake.

`crowd_stops_enrolment`, with control's three replicas on one core. The first row is the tester's. Both machines were busy with other work, at loads of 40 to 200, and each row is one run.

| | Calm, a second | Crowd | While it lasts, a second | Afterwards |
|---|--:|--:|--:|---|
| 0.7.0 | 114 to 130 | 7,798 in 10 s | 11 | 6,721 wait after 70 s |
| Newest first | 100 | 6,001 in 10 s | 197, 131, then 77 as it ran out | None waits after 41 s |

It enrols more in the crowd than in calm, probably because commits take more homes each.
The change of server and the order were not timed apart. Nor were 2, 4 and 8 times capacity run as steady loads.

`lossy_enrolments_pass_cap`, under a cap of 2 Mbps: the busiest second fell from 2.26 to 1.66.

**A wrong guess.** I expected that charging retransmissions afterwards would swing, since a reservation may be spent as one burst. The case held without more, so I left it at that.
A tester then [showed the swing](bugs/steady_loss_passes_cap.md) under heavier loss, at 2.56. Charging an expected share in advance brought that to 1.37.

## Large bodies

The first version read only when the handler asked, and waited for each write. On a loaded machine a tester saw a publish take 35 s, not 19, and a repair 46 s, not 18: the socket's thread and the handler's took turns.
A connection with a large body now reads and sends up to 1 MB ahead.

Publishing 1 GB, then repairing it to a second origin, on a quiet machine, three alternating runs each:

| | Publish, s | Repair, s | Median of both, s |
|---|--:|--:|--:|
| 0.7.0 | 45.4, 12.4, 11.8 | 15.7, 12.8, 14.1 | 27.3 |
| Netty, 1 MB ahead | 14.0, 17.4, 11.9 | 13.3, 12.9, 12.5 | 25.9 |

The difference is inside the runs' range. CPU time rose by 16%. The first version was not timed on a quiet machine, so what the read-ahead gained alone is unknown.
